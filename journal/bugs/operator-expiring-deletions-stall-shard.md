# Under retention, moving seats multiplied an expired tombstone until the shard stalled

**State:** fixed

**Found** by a model-run tester, with retention, deletions and moves. About one move in 100 left sends that took 12 s and ended unknown.

**Cause.** A bridge took back a tombstone that it had expired, while the set's last place still named it. With two places it [multiplied](disks-tombstones-multiply-stall-shard.md) at each hop.

**Fix.** The set is keyed by content, so a second place is harmless. A merge also leaves out what lies before the shard's cutoff.

**Cost.** No more than that of format 8.

**Test.** `TestTombstonesDoNotMultiplyFromBridgeToBridge` and `TestATombstoneThatReturnsAfterItsExpiryIsToldOnce`.
