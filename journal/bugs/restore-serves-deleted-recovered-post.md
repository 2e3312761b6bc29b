# A restore under a longer retention served a deleted post for good, if that post had been recovered

**State:** fixed

**Found** by a model-run tester. The backup was from when the post's first ID had expired and its new ID had not.

**Cause.** A trace has its post's first stamp, and five places compared that with the copy's cutoff.

**Fix.** The trace also keeps the last stamp, in bytes that were unused. One method makes the comparison.

A trace that 0.9.0 made lacks that stamp. So the shard also goes the other way, and looks each of its recovered posts up among the traces.
It does so at a force, and when an expired trace comes whose first ID is not of its own history. The set's aliases say which periods have such posts.

**Cost.** Under retention, a reading of each unexpired period with a recovery or a force. Counting every expired trace would have read the whole shard.

**Tests.** `TestTheTraceOfARecoveredPostCountsUntilItsLastIDHasExpired` and `TestAnOldTraceOfARecoveredPostCountsUntilItsLastIDHasExpired`. The tester's script showed the bug before.
