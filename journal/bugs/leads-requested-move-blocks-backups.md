# A bridge that was copying a shard for `network move` refused to back up its other shards

**State:** fixed

**Found** by a model-run tester. After one death and three moves, no shard could get a dated backup.

**Cause.** A backup waited for every shard that the map gives the bridge, also one in which it had no seat yet.

**Fix.** It waits only for the seats that the bridge holds or may return to, as it already did beside a move by healing. That costs nothing.

**Test.** `TestABridgeThatAwaitsASeatBacksUpItsOtherShards`, which failed first.
