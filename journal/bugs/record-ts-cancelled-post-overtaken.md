# A repeated key lifted a cancelled post's barrier, so a TypeScript client's posts were saved out of order

**State:** fixed

A model-run tester of clients' records found it: cancel a post in doubt, repeat an old key, post again, and history has `1 3 2`.

**Cause.** Any ack cleared the barrier. But the home answers a repeat before it looks at `Behind`.

**Fix.** Only time lifts a barrier, as in Go. Once it has lapsed it holds nothing up, and after a minute it is forgotten.

**Test.** "the ack of a repeated key does not lift a cancelled post's barrier" in `sender.test.ts`.
