# A spare that restarted in mid-copy was never chosen again

**State:** fixed

**Found** by a model-run tester. The spare kept 86 of 115 MiB and had room for 114 more, but the seat stayed vacant.

**Cause.** Healing wanted free space for the whole shard, whatever the bridge had of it.

**Fix.** `Vitals` has the size of each idle copy, which counts as room for its shard. That covers a former holder too.

**Test.** `TestAnIdleCopyCountsAsRoomForItsShard`, seen failing. In the tester's script the spare is cleared 6 s after its restart.

**Cost.** An optional field on the wire. A spare or a leader of 0.8.2 behaves as before.
