# A dead bridge holds up a cold start, although healing has replaced it

**State:** open

**Found** in the design of [healing](../healing.md), which calls it a limit. One of four bridges dies, and its seat moves to the spare. After a power cut, all three holders wait for the dead bridge until it returns or the operator removes it.

**Cause.** A cold start needs the [marks](../marks.md) of half of the bridges outside the shard, and the map still lists the dead one.

**Not tried.** The holders could leave out a bridge that they have replaced. But hosts that have gone back to snapshots would then leave out a bridge that has since returned, and that alone knows of their rollback. A stall loses nothing, and `status` names the bridge.

**Test.** `TestABridgeWhoseSeatWasHealedAwayHoldsUpNoColdStart` is expected to fail. It also checks that the shard returns whole with that bridge.
