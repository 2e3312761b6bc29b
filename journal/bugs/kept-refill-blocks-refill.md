# The refill that a seat keeps after a force can leave no room for its next one

**State:** fixed

**Found** by a model-run tester, on the real programs. A bridge with a `damaged-N` folder had refilled most of a shard of 336 MB, on a disk of 720 MB. The shard was then forced from a survivor that had every post.
The bridge's disk filled up in the new refill, and the shard stayed on two sound seats, in 2 of 2 runs. A restart did not help. Nothing was lost, and the seat was ready within a second of the new folder's deletion.
The [third fix for discarded refills](seats-force-discards-refill-after-shedding.md) caused this. Without it, and in 0.8.3, the seat is refilled by itself.

**Cause.** `keepStranded` sets the staged records aside before it knows whether the survivor lacks any. The folder stays until the operator deletes it, and its hand-in needs yet more room.

**Fix.** The seat [sifts](../sifting.md) its staged records against the survivor, and keeps only the posts that the survivor lacks. It makes a folder only if that fails. A short disk may now shed the sifted tables of any folder, also of one from before a force.

**Tests.** `TestANamedSeatKeepsNoUnfinishedRefillThatTheSurvivorHasAllOf` failed before the fix, and is now a case of `TestASeatKeepsOfTheCopyThatAForceReplacesWhatTheSurvivorLacksAndNoMore`. `TestAShortDiskShedsSiftedTablesOfAnEndedEpoch` covers the shedding.
The tester's run on a disk of 720 MB was not repeated.
