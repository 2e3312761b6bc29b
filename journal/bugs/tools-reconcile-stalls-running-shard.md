# With one bridge dead, `reconcile` stalled a shard that was running

**State:** fixed

A model-run tester of the operator's tools reconciled a fork in which one side had missed a move, while one of the shard's bridges was dead. Posts were refused from then on.

The joined map made the holder of every seat in which the sides differed call the roll, which needs both others. A holder is left alone if it is cleared under the map that is kept, and that layout runs or has settled.

Test: `TestAMergeMakesNoSeatOfARunningShardCallTheRoll`.

**Since then.** That test went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
