# Deleted text stayed in a spare while its seat was refilled

**State:** fixed

**Found** by a model-run tester who read the code. It was first listed as a limit, though it was only costly to mend.

**Cause.** After a force, a seat keeps its old copy as a spare until it has refilled. The spare's tables lie outside the database, so no purge reached them. A refill can take hours, or stall for good.

**Fix.** The bridge carries the set of deletions and the shard's cutoff out in the spare, one table at a time. Two shorter ways would not do. Overwriting the text with zeros, as in a `damaged-N` folder, breaks the chains,
and a spare must be sound when it is taken back. Taking the spare back to purge it would begin the refill again at each deletion. So each such message becomes an erased record, in the log too.
A table is read again only if a new tombstone or the cutoff can reach it.

An erased record without a tombstone is later taken for a deleted one. So before it erases anything that has only expired, the bridge adds the cutoff to the spare.

**A damaged spare** kept its text until the refill ended, since rewriting a table would hide its damage from the checks that follow when the spare is taken back. One whose note was garbled was not purged at all.
The bridge now tries the purge of a `damaged-N` folder on a copy of such tables in memory. If that would take any text out, it moves the whole spare into such a folder, and starts the seat again without one.
Setting every damaged spare aside would be simpler, but a force from a folder needs `--empty`, and one from a spare may not. Moving only the table would leave a spare that lacks a file, which sets the whole database aside.

**Tests.** `TestDeletedTextLeavesASpareThatCanStillBeTakenBack`, `TestDeletedTextLeavesADamagedTableOfASpare` and `TestASeatRefillsAfterItsDamagedSpareIsSetAside` failed first.
