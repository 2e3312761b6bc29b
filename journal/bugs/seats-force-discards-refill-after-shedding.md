# A force deleted what its survivor had refilled, although that was the last copy

**State:** fixed

**Found** by a model-run tester of [the shedding of a damaged folder](disks-damaged-folder-blocks-own-refill.md), which caused it. A bridge shed its folder's tables on a short disk, and both other holders died during the refill.
A force with `--empty` kept 0 of 3,000 posts, though the bridge had refilled 93 of 345 MB. If the folder's logs had no entry, the force failed.

**Cause.** The survivor's check dropped its staged records, and a recovery reads only `damaged-N` folders. The folder had shed every table at once. One with heads, but no record or log entry, passed for having nothing of the shard.

**Fix.**

- The check first links the tables of a shard with staged records into a `damaged-N` folder. The recovery fills its holes from there, as from any folder.
- A folder sheds until the disk is no longer low, with room for a quarter of its remaining tables besides. Refilled tables go first. Without that quarter, a large folder would be read once for every few hundred MB of refill.

**Test.** `TestARecoveryTakesWhatTheSeatHadRefilled`, seen failing in both cases, and `TestDamagedDataShedsWhatHasBeenRefilledFirstAndStopsOnceThereIsRoom`. With the first change alone, the tester's script holds, and keeps 588 posts.

**Cost.** The new folder holds on to the shard's tables until the operator deletes it. A refill on a short disk can pause between two steps, and the disk is low again before each.

**Second fix.** A survivor with nothing but staged records kept them in the folder and began empty, and staged records past a recovered copy's end were not served either.
A survivor that holds nothing now [hands its folders in](force-from-backup-ignores-newer-folder.md), so those posts are saved again with new IDs.
`TestASeatWithNothingButAnUnfinishedRefillHandsThatIn` and `TestAForceNamesTheBridgesWhoseDamagedDataMayHaveMore` show the two halves. They replace a test that expected the epoch itself to begin with those posts.
That was passed over: a refill's channels end at different times, the epoch would end at the latest, and a returning holder hands in only what is later than that end.

**Third fix.** A seat that was not the survivor discarded its staged records, even if the force had named it to hand its posts in. It now sets them aside as it does a whole copy, and its hand-in waits for that. The operator has one more folder to delete.
The case "a force in mid-refill" of `TestStrandedPostsOutlastTheCopyThatHadThem` lost both its posts before.

**Fourth fix.** A force named no seat that answered it and had no `damaged-N` folder, so such a seat still discarded the staged records past the survivor's end. Forces now name nobody, and the hand-in of the second and third fixes is gone.
Every seat [sifts](../sifting.md) its staged records before it discards them. One that gives a refill up, for its spare or for a damaged table, first links them into a folder that is sifted later.

**Tests.** `TestASeatThatTheForceHasNotNamedKeepsItsUnfinishedRefill` failed before that fix. `TestASeatKeepsOfTheCopyThatAForceReplacesWhatTheSurvivorLacksAndNoMore` replaces it, and checks the very posts that are kept.
`TestARefillThatIsGivenUpIsKeptUntilItHasBeenSifted` and `TestASurvivorWithNothingButAnUnfinishedRefillHasThatSifted` cover the other ways in which a refill ends.

**Since then.** In place of `TestASeatWithNothingButAnUnfinishedRefillHandsThatIn` there is now `TestASurvivorWithNothingButAnUnfinishedRefillHasThatSifted`.
`TestAForceNamesTheBridgesWhoseDamagedDataMayHaveMore` went in 293086f7, when `network recover` replaced the automatic hand-in.
`TestASeatThatTheForceHasNotNamedKeepsItsUnfinishedRefill` went in 8addd497, when [sifting](../sifting.md) replaced this code.
