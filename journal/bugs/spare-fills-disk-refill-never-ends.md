# A spare took the room that the refill needed, so a forced shard stayed stalled

**State:** fixed

**Found** by a model-run tester of [the spares](survivor-one-bad-seat-stalls-forced-shard.md), which caused it. Two seats had old copies of 1 GB and a survivor of 2 GB, on disks of 3,250 MiB.

**Cause.** A seat reckoned the room for a spare by its own database, and only the refill's end deleted it.

**Fix.** Once the disk is below its first mark, a seat does what it did before there were spares. One that would have discarded its copy at once deletes the spare and goes on.
The other takes its spare back, writes no new one for that epoch while the bridge runs, and waits in the roll call for the first to refill, as `status` says.

**Cost.** That second seat's refill begins again, also if the first has finished meanwhile. After a restart on a short disk, so does either's.

**Test.** `TestTheBestOldCopyWaitsInPlaceOnceItsSpareFillsTheDisk` and `TestASpareThatFillsTheDiskGoesIfAnotherSeatHasMore`. The find's script holds.
Three older tests held a refill up with a disk that the spare filled, which was this bug. They now hold the snapshot back, and assert the same.
