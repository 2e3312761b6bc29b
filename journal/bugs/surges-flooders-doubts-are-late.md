# A flooder's sends that a fault puts in doubt are late, or end unknown

**State:** open

**Found** by a developer, in one run of the audit's `surges` on five cores. A leader froze in the surge. Flooders' posts to quiet channels then took up to 12.5 s, and 362 ended unknown. Nothing was lost.
[An earlier fix](surges-neighbours-pay-for-doubts-and-large-posts.md#a-second-round) had made this rarer. Whether later changes made it commoner again was not measured.

**Cause.** After an election a send in doubt cannot be refused. Only 64 KiB of a user's are excused, since anyone can claim doubt. The rest go at their channel's habit, which under full pressure is next to nothing in a quiet one.
In the run, four posts of 15 KB were saved at once, and the next waited 8 s.

No fix was tried. A new leader could excuse more for its first seconds, when doubts are likely to be true.

**Test,** expected to fail: `TestKnownAFloodersSendsThatAFaultPutInDoubtAreSavedInTime` in `internal/home/admit`.

A run of a model-run tester's record, at 696c6a1, flagged what looks like the same on a small scale. A sender had a hundred posts waiting for a channel in slow mode when a bridge was cut off, and 69 ended unknown where they would have been refused.
I read that from the record and the logs, and did not trace it. The checks for loss, repeats and order held in that run.
