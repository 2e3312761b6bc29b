# Shards that are down hold up the sound ones in a tail

**State:** fixed

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** A request to a shard without a quorum held its part of the peer's room for over a second, again and again.

**Fix.** The bridge answers a tail of a stalled home at once, as it does a read.

**Cost.** None. In a stall's first 2.5 s the requests still wait.

**Test.** `TestShardsThatAreDownHoldUpNoOtherInATail`, which failed first. The find's messages take 0.24 s, where they took 12.
