# An export into a pager failed, and blamed a shard that had long been back

**State:** fixed

**Found** by a model-run tester. A shard stalled for a moment, and the export's reader then paused for 40 s.

**Cause.** The 30 s for a stalled shard ran on while the export was blocked on its output, where it could not hear of the shard's return.

**Fix.** Only the time in which the export waits for an event counts.

**Cost.** Behind a slow output, a shard that stays down ends the export later.

**Test.** `TestAnExportBlamesAShardOnlyForTheTimeThatItHasWaited`.
