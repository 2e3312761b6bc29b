# `reconcile` gave a shard back to bridges that no longer had it

**State:** fixed

A model-run tester of the operator's tools reconciled while a shard had no leader on either side. It went to the side that most bridges held, which had missed two moves, and stayed stalled with every bridge back.
The test then showed worse: had that side missed a force, a new epoch would have begun from a disk from before it.

Only a leader counted as evidence. Without one, the later force decides, then a move since the fork that has settled, then any move since the fork. `--keep` settles what is left, and can take back a force that is not known to have begun.

Test: `TestAMergeGivesAStalledShardItsLatestLayout`.

**Since then.** That test went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
