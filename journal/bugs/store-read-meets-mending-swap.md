# A read could find a range empty while it was being mended

**State:** fixed

**Found** during the work on [the damaged survivor](late-force-bad-block-takes-whole-shard.md).

**Cause.** Pebble shows that a range is cut out a moment before it shows the table that replaces it. A page, a send key or an erasure's search that began in between saw nothing there.

**Fix.** A read of a shard's records or send keys waits for a swap, and begins again if one has overlapped it. A lock would hang its readers if the disk failed.

**Cost.** Two atomic loads a read.

**Test.** `TestNoReadSeesTheRangeOfAMendingEmpty`. `TestAReadThatMeetsDamageIsAnswered` failed once on a starved machine, where the mending outlasted a read's 3 s of waiting. It now lets such a read be asked again, and still fails on one that gives up sooner.
A second reader found that looser than need be. So it also checks that page, and fails a read that misses a mending which ended in time. [Another](K35.md#second-readers-of-the-later-changes) had it fail if mendings are always slow.
