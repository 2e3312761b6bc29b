# A seat whose machine had paused vouched for an old head

**State:** fixed

**Found** by a model-run tester. A seat in a zone that was cut off paused for 0.8 s, with its clock standing still. A new watch in that zone then got a head with one post too few.

**Cause.** A seat dates its last quorum check on the follower's clock, by the newest offset between the two. A probe that had waited through the pause raised that offset, so an old check passed for a new one.

**Fix.** A word also names the last probe that had come when its check began, in `Fresh.checked_after`. First heads and the proofs of a rollback go by that. The date is left to judge whether a home is late.

**Cost.** A first head waits for its own probe, where a word of the next tick could come sooner. A peer that has lost messages in a rollback can be told up to 2 s later. The fix holds once both bridges have it.

**What failed.** We first dated each check by the offset that held when it began. That does not cover a pause of the follower's clock, and it gives up the better offset that a later probe brings through a full queue.
In the simulator's `full-bridge-killed`, sends were then refused on 2 of 24 seeds, and not on 1.

**Tests.** `TestASeatWhoseClockStoodStillDatesNoOldCheckAnew`, which failed first, and `TestABridgeWhoseClockStoodStillTakesNoOldCheckForANewWatch`.
