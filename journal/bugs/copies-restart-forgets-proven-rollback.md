# A restart made the network forget a rollback that an added bridge had shown

**State:** fixed

A model-run tester let [an added bridge's mark](seats-rollback-skips-bridge-added-since.md) stop a shard, and then restarted the seats. The shard went on, and `network check` passed.

**Cause.** The seats had the proof only in memory. They stopped before their feed could give it to the added bridge, and the next term began past that bridge's mark.

**Fix.** A seat whose log contradicts the mark gives that to its own bridge, which stores it as it does a feed's proof. `network check` then fails until the shard is forced.

**What failed.** The test showed a second hole. A leader that stopped first caused an election, after which the other two saw no contradiction and went on.
So a seat now compares the mark with each of its first terms since the cold start.

**Cost.** Removing a bridge that gave a false mark ends the stop, but only a force ends the proof.

**Left.** A restart still ends the stop.

**Test.** `TestASeatThatAnAddedBridgeStopsGivesItsOwnBridgeTheProof`.
