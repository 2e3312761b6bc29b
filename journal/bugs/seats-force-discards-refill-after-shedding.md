# A force deleted what its survivor had refilled, although that was the last copy

**State:** partly fixed

**Found** by a model-run tester of [the shedding of a damaged folder](disks-damaged-folder-blocks-own-refill.md), which caused it. A bridge shed its folder's tables on a short disk, and both other holders died during the refill.
A force with `--empty` kept 0 of 3,000 posts, though the bridge had refilled 93 of 345 MB. If the folder's logs had no entry, the force failed.

**Cause.** The survivor's check dropped its staged records, and a recovery reads only `damaged-N` folders. The folder had shed every table at once. One with heads, but no record or log entry, passed for having nothing of the shard.

**Fix.**

- The check first links the tables of a shard with staged records into a `damaged-N` folder. The recovery fills its holes from there, as from any folder.
- A folder sheds until the disk is no longer low, with room for a quarter of its remaining tables besides. Refilled tables go first. Without that quarter, a large folder would be read once for every few hundred MB of refill.

**Test.** `TestARecoveryTakesWhatTheSeatHadRefilled`, seen failing in both cases, and `TestDamagedDataShedsWhatHasBeenRefilledFirstAndStopsOnceThereIsRoom`. With the first change alone, the tester's script holds, and keeps 588 posts.

**Cost.** The new folder holds on to the shard's tables until the operator deletes it. A refill on a short disk can pause between two steps, and the disk is low again before each.

**Open.** Only the first of these has a test. The others come from reading the code.

- A survivor with nothing but staged records, such as a backup from mid-copy, keeps them in the folder but begins empty. `TestASeatWithNothingButAnUnfinishedRefillDoesNotBeginEmpty` is expected to fail.
  Recovering from that folder alone was considered and left out. Its channels end at different times, the epoch would end at the latest, and a returning holder hands in only what is later than that end.
  A bridge that restarts between the check and the epoch's beginning does recover in that way. The cure is an end for each channel in `apply.MayBeStranded`.
- Staged records past the heads of the copy that the epoch begins from are kept in the folder, and not served.
- A seat that is not the survivor lends its staged records for holes, and then discards them.
