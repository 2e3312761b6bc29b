# A damaged table that waited for its mending stopped every shard's purges on its bridge, and in the end its writes

**State:** fixed

**Found** as a lead, and shown on the store alone, with a table of level 0. Another shard's purge did not end in any of three tries of 25 s, and its deleted text stayed. Without the damage it took 6 ms.
Level 0 grew with each flush, and a flush then hung at Pebble's limit of 200 sublevels. The purge only waits, so it logs no warning of its own.

**Cause.** Pebble picks the deepest part of level 0 first, and ahead of any compaction that is asked for. It steers round a failed table in every level but that one. So it picks the same compaction after each rest.

**What was ruled out.** The rest is not the cause: the test skips it, and the purge still gets no turn. Pebble's scheduler is not told which tables a compaction has.
Two ways were ruled out by reading Pebble 2.1.7. Holding the failing compaction would make Pebble steer round its tables, but it pins every table of its moment, so purged text would stay on the disk.
And automatic compactions, which go ahead of a purge's, cannot be turned off in an open database.

**Fix.** After 10 s the bridge links the table into a `damaged-N` folder, writes its range again from what can be read, and stores a note of the hole, which reads and restarts respect. [The decision](../lost-records.md#a-table-that-nobody-can-mend-yet) says how.
A force looks in that folder again before it gives anything up, in case the disk's fault has passed.

**Cost.** If the table held send keys, all of that shard's fail on this bridge until it is mended. Before, only those in the bad block did.

**Test.** `TestATableThatWaitsForItsMendingHoldsUpNoOtherShardsPurge`, which failed before, the rest of `cut_test.go`, and `TestATableThatNobodyMendsIsCutOutAndMendedLater`.
