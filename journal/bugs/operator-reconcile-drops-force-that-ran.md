# `reconcile --yes` dropped a force that had run, on the word of one unseated bridge

**State:** fixed

**Found** by reading the code, and then shown on real processes. A force gave two dead bridges' seats to new ones, and the shard saved a post. With its three seats down, one of the dead bridges came back.
`network check` advised `reconcile`, which took the force out of the folder and said "repeat your change". The next `add` forked the map.

No message was seen to be lost by that alone: the old seats could not begin without the survivor. But the folder had forgotten epoch 1, so a repeated force would have used it again, and `--keep` could then take the first back.

**Cause.** Any bridge that answered without the force counted as proof that it had reached none. [An earlier fix](operator-pending-force-goes-out-with-minority.md) had made one such bridge enough.

**Fix.** `reconcile` names the force's seats and refuses, unless `--keep` says that they are given up.

**Test.** `TestReconcileDoesNotDropAForceThatHasRun`, which failed first, and `TestAForceThatOnlyTheFolderHasIsDroppedOnlyOnPurpose`.

**Since then.** In place of `TestReconcileDoesNotDropAForceThatHasRun` there is now `TestBridgesThatMissedAForceDoNotUndoIt`.
`TestAForceThatOnlyTheFolderHasIsDroppedOnlyOnPurpose` went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
