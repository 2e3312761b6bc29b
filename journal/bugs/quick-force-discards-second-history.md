# A force just after a second history returns discards it, and reports no loss

**State:** open

**Found** by a model-run tester, on the real programs. Three hosts went back and lost 5 acknowledged posts, and the shard saved 8 others. One bridge then got its later data folder back, and the shard was forced with all three as survivors.
Up to 2 s after that bridge's start, the force said that no bridge knew of anything more, and the last copy of the 5 posts was deleted, in 8 of 8 runs.
After 5 s it [refuses to choose](operator-force-chooses-between-histories.md). It also did so at once in a run in which the returning history was the longer one.

**Cause.** It was not traced. By reading, `Survey.checkOneHistory` needs marks that show a fork, or a later copy. Until then, `bestOf` passes over the returning bridge, even if that is already in doubt.

**No fix was tried.**

**Test.** `TestAForceJustAfterASecondHistoryReturnsAsksWhichIsToStay` is expected to fail.
