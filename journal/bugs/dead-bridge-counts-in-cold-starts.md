# A dead bridge holds up a cold start, although healing has replaced it

**State:** open

**Found** in the design of [healing](../healing.md), which calls it a limit. One of four bridges dies, and its seat moves to the spare. After a power cut, all three holders wait for the dead bridge until it returns or the operator removes it.

**Cause.** A cold start needs the [marks](../marks.md) of half of the bridges outside the shard, and the map still lists the dead one.

**Tried, in the model: leaving out a bridge that the shard has replaced.** That loses a message. The bridge returns and stores a mark, the three hosts go back to snapshots from its absence, and it is cut off. The holders then have the same disks, and hear the same, as after the power cut. So any rule that goes on in the one case goes on in the other, and reuses a saved message's number.

Only a word from outside can tell the two apart, which is what `network remove` gives. The stall loses nothing, and `status` names the bridge. With a fifth bridge, one dead one holds nothing up.

**Tests.** `TestABridgeWhoseSeatWasHealedAwayHoldsUpNoColdStart` is expected to fail. It also checks that the shard returns whole with that bridge. `TestAColdStartThatLeavesOutAReplacedBridgeLoses` has the scene in the model.
