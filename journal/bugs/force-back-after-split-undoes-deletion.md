# A force back to the other side of a split undid a deletion that a seat had

**State:** fixed

**Found** by a model-run tester of [K12's fix](K12.md). Two bridges that were given up for dead went on, and saved a post after the forced epoch had saved a deletion. The operator forced back to them, and the text was served again.

**Cause.** The survivor asked for the deletions after its own last stamp. That is right only if the other copy descends from all of the survivor's.

**Fix.** It names its epoch too, and the other seat begins where it cut that epoch off, if that is earlier. A copy that does not descend from the epoch is read whole, which is the cost.

**Test.** `TestAForceBackToAnEarlierEpochsCopyKeepsTheLaterEpochsDeletions`, which failed first.
