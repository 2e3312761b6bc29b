# `force all` forced running shards if the folder's map was ahead

**State:** fixed

**Found** by a model-run tester. `status` also showed such a shard with no sound seat.

**Cause.** A seat counted as stalled if its bridge lacked any of the folder's map.

**Fix.** Both go by the seat's own report (`keepsUp`). `all` still passes when no shard is stalled, as the manual says, since a proven rollback needs that.

**Test.** `TestAFolderThatIsAheadTakesNoRunningShardForStalled`, seen failing.

**Cost.** None.
