# A browser loses unsent posts without a word

**State:** partly fixed

**Found** in the design, and shown in all three forms by a model-run tester of the clients (`clients-K10-browser-loses-posts-silently`). Each needs damage to the browser's files.

| form | cause | state |
| --- | --- | --- |
| The browser is killed within 50 ms of a post, and its database loses that post | The witness's file was written after `send` had returned | Fixed: a synced write waits for it |
| The database loses an old table, and 1,000 synced writes have followed | The tally keeps only the last 1,000 numbers | Fixed: each write that touches the outbox stores the sum of its posts' numbers |
| The database and both copies of the witness are damaged | Nothing on the device is left to tell | No fix is possible: it is the state of a device that never had the post |

**The second form.** Keeping every number grows without bound, and counting the outbox's keys in each write is quadratic in a long outbox. A count in memory goes wrong when one of several overlapping writes fails.
So the write's own transaction reads the keys that it touches, before and after, and moves the sum by the difference. A sum, unlike a count, also shows a lost table that held one post and the removal of another.

**Cost.** A `send` in a browser waits for one more file to be written, and for three more reads in its transaction. A removal on a full quota drops the sum until the next write to the outbox.
If an older release settles posts in between, the next opening reports `damaged` once, with nothing lost.

**Test.** `witness.test.ts`, "a loss is reported though the browser was killed as soon as the post had returned" and "a database that has lost posts says so once, however many writes have followed them". Both failed first.
Two older tests that hold the witness's file back now do so without waiting for the post. The open form is in `test/known`.
