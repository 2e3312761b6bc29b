# A force that had reached no bridge went out later, unnamed, and lost messages that were saved since

**State:** fixed

**Found** by a model-run tester of the fixes to recovery. The shard had recovered by itself. `network publish`, or a force of another shard, then cost it five acknowledged posts.

**Cause.** The check of a pending change judged its moves, and left out shards whose epoch it raised.

**Fix.** While most bridges answer without it, a pending force goes out only if that shard is forced again, with a new preview and consent.

[The online force](../online-force.md) has since replaced that rule.

**Test.** `TestAForceThatNoBridgeTakesIsNotInTheFolder`.
