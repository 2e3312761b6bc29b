# An added bridge that answered late did not stop a shard that was rolled back

**State:** fixed

**Found** by a model-run tester. Four hosts went back to before a fifth was added, and soon had the newer map again. The fifth returned 45 s later and proved the rollback, but the shards went on saving.

**Cause.** A seat asked an added bridge only for 30 s from the map's arrival, whether it had answered or not.

**Fix.** The 30 s begin with that bridge's first answer.

**Cost.** Each seat keeps asking an added bridge until it answers or is removed.

**Left.** A seat that restarts meanwhile [forgets which bridges were added](seats-rollback-skips-bridge-added-since.md).

**Test.** `TestAnAddedBridgeStopsTheShardHoweverLongAfterItsMapItAnswers`.
