# A restore under a longer retention served a deleted post for good, if that post had been recovered

**State:** partly fixed

**Found** by a model-run tester. The backup was from when the post's first ID had expired and its new ID had not.

**Cause.** A trace has its post's first stamp, and five places compared that with the copy's cutoff.

**Fix.** The trace also keeps the last stamp, in bytes that were unused. One method makes the comparison.

**What is left.** A trace that 0.9.0 made lacks that stamp.

**Test.** `TestTheTraceOfARecoveredPostCountsUntilItsLastIDHasExpired`, which was written with the fix. The tester's script showed the bug before. `TestAnOldTraceOfARecoveredPostCountsUntilItsLastIDHasExpired` is expected to fail.
