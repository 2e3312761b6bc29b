# A second force that seated the first one's unseated bridges again discarded their deletions

**State:** fixed

**Found** by a model-run tester of [the fix for its mirror](force-back-after-split-undoes-deletion.md). After two double failures, 8 acknowledged deletions were undone for good.

**Cause.** The survivor asked only later copies. An earlier epoch's is never later, though it can go past where that epoch was cut off.

**Fix.** It asks those too, from that cut, or from the start if it does not descend from that epoch. That read is the cost.

**Test.** `TestAForceThatSeatsAnUnseatedBridgeAgainKeepsItsDeletions`, which failed first. The find's script holds.
