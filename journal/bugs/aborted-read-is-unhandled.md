# A read that the browser aborted left an unhandled rejection in the page

**State:** fixed

**Found** when "talk goes on after the browser has closed the database" failed once on a busy machine, with an uncaught `AbortError`. That run left no stack, so the link to this cause is by reading.

**Cause.** The IndexedDB library makes a promise for each transaction's end. Reads wait only for their requests, so nobody handled that promise when the transaction was aborted.

**Fix.** Reads handle it, at no cost. The caller still gets the error from its request.

**Test.** "a read that the browser aborts fails only its caller" in `storage.test.ts`.
