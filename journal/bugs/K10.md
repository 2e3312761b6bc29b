# A browser loses unsent posts without a word

**State:** partly fixed

**Found** in the design, and shown in all three forms by a model-run tester of the clients (`clients-K10-browser-loses-posts-silently`). Each needs damage to the browser's files.

| form | cause | state |
| --- | --- | --- |
| The browser is killed within 50 ms of a post, and its database loses that post | The witness's file was written after `send` had returned | Fixed: a synced write waits for it |
| The database loses an old table, and 1,000 synced writes have followed | The tally keeps only the last 1,000 numbers | Open |
| The database and both copies of the witness are damaged | Nothing on the device is left to tell | No fix is possible: it is the state of a device that never had the post |

**The second form.** Keeping every number grows without bound. Counting the outbox's keys in each write is quadratic in a long outbox. The form left to try is a count that the outbox keeps in memory and
stores with each of its writes, which a full quota must be allowed to skip.

**Cost.** A `send` in a browser waits for one more file to be written.

**Test.** `witness.test.ts`, "a loss is reported though the browser was killed as soon as the post had returned". Two older tests that hold the witness's file back now do so without waiting for the post.
The open forms are in `test/known`.
