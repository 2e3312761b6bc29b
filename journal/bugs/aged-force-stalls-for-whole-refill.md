# After a force, a shard stays down until all of its history has been copied

**State:** partly fixed

**Found** by a model-run tester of old stores, on the real programs. No post was saved for 0.8 s with 10 MB, 17 s with 1 GB and 99 s with 3.2 GB, although both survivors had the same copy. Nothing was lost.

With 0.11.0 and 1 GB that had been imported with a year's dates, it was [103 s, and a refill ran at about 20 MB/s](../the-last-comparison.md). Why that store is slower was not traced.

**Cause.** The chosen survivor first reads all of its copy twice, which took 21 of the 99 s. The other seats then discard their copies, equal or not, and nothing commits until one of them has been refilled from nothing.

**Fix.** While the survivor reads its copy, the other seats read theirs. One that is sound then asks the survivor for its heads, as of the last stamp that both have. It keeps the posts whose hashes lead to those, as staged records.
So it looks just like a seat whose refill was cut short, and neither the store nor the wire has anything new. It votes and answers only once a snapshot has ended.

The tester's script, with 1.5 GB and three bridges on three cores, one run each. The folders were in memory, so real disks will be slower.

| | before | now |
| --- | --- | --- |
| The survivor's reading | 6.1 s | 8.6 s, beside the other seat's |
| From the epoch's start to a second copy | 20.9 s | 2.1 s |
| Sent before the first post | 3,012 MB | 102 MB, mostly to the new third bridge |

**Against [the unreleased design](../forced-copies.md),** whose forces took 2.4 s at any size. Its thin spares and its stored digest were new stored forms, and the spares caused three bugs. Here a spare stays whole. That design remembered
whether a copy had ever been mended or erased in place. Here the seat finds out by reading, which also keeps it from becoming the second copy with a damaged table that nobody could mend before the first commit.

**What is left.** The stall still grows with the shard, by the time to read it and to write a spare. A seat is sent:

- all of the state, and each channel from the first message whose deletion the survivor may lack;
- a whole channel, if it has swept more of that than the survivor;
- everything, if its copy is damaged, differs, lacks a text that it has not deleted, has messages that an earlier force gave up, or is one to two hours ahead of the survivor's or more.

If no other seat has a copy, as after a restore, nothing commits until one has been sent the whole shard.

**Cost.** Each seat with a copy reads it once at a force, and its refill waits for that even if it then keeps nothing. Send keys of dropped records stay in the index. They hold no text, and each hit is checked.

**Tests.** `TestAForceFromEqualCopiesSavesPostsWithoutAWholeRefill` failed before. `TestASeatThatKeepsItsCopyThroughAForceEndsAsTheSurvivor`, `TestASeatKeepsAnAgedCopyWhateverEitherHasSwept`,
`TestASeatKeepsNothingOfACopyThatIsNotTheSurvivors` and `TestASeatKeepsNoValueThroughAForce` compare the records of both seats afterwards.
