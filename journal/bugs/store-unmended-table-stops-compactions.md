# A damaged table that waits for its mending stops every shard's purges on its bridge, and in the end its writes

**State:** open

**Found** as a lead, and shown on the store alone, with a table of level 0. Another shard's purge did not end in any of three tries of 25 s, and its deleted text stayed. Without the damage it took 6 ms.
Level 0 grew with each flush, and a flush then hung at Pebble's limit of 200 sublevels. The purge only waits, so it logs no warning of its own.

**Cause.** Pebble picks the deepest part of level 0 first, and ahead of any compaction that is asked for. It steers round a failed table in every level but that one. So it picks the same compaction after each rest.

**No fix was built.** The rest is not the cause: the test skips it, and the purge still gets no turn. Pebble's scheduler is not told which tables a compaction has.
Cutting the table out would do, but it can be the shard's last copy, so that needs a copy aside, and a record of the hole that reads and restarts respect. Deeper levels were not tried.
Two more ways were ruled out by reading Pebble 2.1.7. Holding the failing compaction would make Pebble steer round its tables, but it pins every table of its moment, so purged text would stay on the disk.
And automatic compactions, which go ahead of a purge's, cannot be turned off in an open database.

**Way out.** End the shard's stall, so that the table is mended. The purge then finishes.

**Test.** `TestATableThatWaitsForItsMendingHoldsUpNoOtherShardsPurge`, which is expected to fail.
