# Every clear of an entry leaves a row for good

**State:** fixed

**Found** by a model-run tester. 2,000 users each set and cleared a draft 50 times. Every bridge kept 2,000 tombstones and 100,000 places.

**Cause.** A later clearing deleted the earlier one's tombstone, but not its place in the set's order. A merge's page also walked any number of those empty places.

**Why the place cannot simply go with its tombstone.** Cursors name places, and a set begins afresh for a place that it lacks, since that is how it shows that it has gone back to an old copy. Nearly every cursor would name a clearing that is soon replaced, so every merge would send the whole set.

**Fix.** Every 1,024th place is a milestone and stays. Each later place repeats four bytes of its hash, so a cursor whose place has gone proves its milestone and goes on from there. For every 256 places that are emptied, the same batch sweeps the next 1,024, round and round. That needs no new row, and also takes the empty places that 0.9.0 has left. A page has at most 1,024 places. The tester's script then left about 3,000.

**Cost.** Four more reads for each repeated clear. One row stays for every 1,024 clears. A cursor from 0.9.0 whose place is swept begins afresh once. A set that has gone back is told by 32 bits of hash, not 64.

**Test.** `TestPlacesGrowWithTheEntriesAndAnOldCursorMissesNothing`.
