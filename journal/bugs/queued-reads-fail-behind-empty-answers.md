# Reads that waited for a place failed while others were being answered

**State:** fixed

A model-run tester made 5,000 TypeScript `history` calls at once, and 2,659 failed with "the bridge gave no answer". We got the same error in the model with empty channels. In the Go peer, 688 of 1,000 `Heads` calls failed over round trips of 300 ms.

**Cause.** A call that waits for a place among the reads took only pages as a sign that the queue was moving. The answer for an empty range or for a head has none.

**Fix.** In both clients, an answer that has a range counts too. One that has only problems does not, so calls still fail in time when every home is stalled.

**Test.** `TestReadsThatWaitBehindAnswersWithoutPagesAreAnswered`, and "calls that wait for a place behind answers without pages are answered" in `sdk/js/test/held-up.test.ts`.
