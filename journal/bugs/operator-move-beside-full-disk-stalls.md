# With one bridge's disk full, `rebalance` moved a sound seat and stalled the shard

**State:** fixed

A model-run tester of the operator's tools found it. The guard asked only whether the two staying seats were cleared, which a seat remains however far it falls behind.

One test of soundness now serves the check, `status` and moves: cleared, keeping up, and not short of disk. A sound seat moves only if both others pass it. Less is asked when the seat that goes is itself
unsound, since that move may be the cure. Test: `TestASeatMovesOnlyWhileTheOtherTwoAreCleared`.
