# A force just after a second history returns discards it, and reports no loss

**State:** fixed

**Found** by a model-run tester, on the real programs. Three hosts went back and lost 5 acknowledged posts, and the shard saved 8 others. One bridge then got its later data folder back, and the shard was forced with all three as survivors.
Up to 2 s after that bridge's start, the force said that no bridge knew of anything more, and the last copy of the 5 posts was deleted, in 8 of 8 runs.
After 5 s it [refuses to choose](operator-force-chooses-between-histories.md). It also did so at once in a run in which the returning history was the longer one.

**Cause.** It was not traced. By reading, `Survey.checkOneHistory` needs marks that show a fork, or a later copy. Until then, `bestOf` passes over the returning bridge, even if that is already in doubt.

**Fix.** A seat now [sifts](../sifting.md) its copy against the survivor before it discards it, whatever the force has noticed. The other history's posts are stranded, the force counts them, and `network recover` saves them.

**Cost.** A quick force can still choose between the two histories without asking. That now decides only which posts keep their IDs.

**Tests.** `TestAForceJustAfterASecondHistoryReturnsAsksWhichIsToStay` failed before the fix. `TestAForceJustAfterASecondHistoryReturnsLosesNoPostOfEither` replaces it: it runs the same steps on the real programs, and wants all 25 posts of both histories after the recovery.
