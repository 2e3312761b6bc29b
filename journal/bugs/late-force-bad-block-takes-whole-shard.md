# One bad block on a force's survivor stalls the whole shard, and leaves its messages only in `damaged-N`

**State:** open

**Found** by a model-run tester of the later fixes, on the real programs, in 13 of 13 runs. The shard served 0 of 350 messages. Its other seats had discarded their copies, also where those were sound.
A bad block in data that the survivor had already discarded stalled its undamaged shards too, in 3 of 4 runs.

**Cause.** The others discard a shard once the survivor has begun the epoch, and nothing verifies the survivor's tables before that. When it meets the block while it refills them, no seat can supply the table, so it sets its whole database aside (`mend` in `group/mend.go`). Putting the folder back only has it set aside again.

**Tried.** Nothing yet. The survivor should check its tables of the shard before it begins the epoch, and wait for the operator while the others still have their data. Where it is the only copy, a force should be able to give up the damaged range alone. A table whose keys are all deleted should be dropped.

**Test.** `test/known/run late-force-bad-block-takes-whole-shard`, which is expected to fail.
