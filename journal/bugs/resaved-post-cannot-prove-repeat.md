# A device cannot prove its repeat of a deleted post that was saved again after a force

**State:** fixed

**Found** by a model-run tester. A force came 50 s after a post that it stranded. The sender repeated the post, and it was deleted. A retry under its key then got `key_deleted`, and not the ack. Nothing is lost or saved twice.

**Cause.** A post that is saved again keeps its first salt and gets a new stamp. An erased record has only a hash of the salt, and `Record.Held` tries only the ticks within 45 s of the stamp.
By reading, the same goes for TypeScript's repeats, a bridge's hand-in, and a post that a force postpones.

**What failed.** Both were tried on records alone.

- A search that goes back a day made the test pass. But a send that matches nothing then took 222 ms in place of 0.3 ms. The leader does that in its loop, so a few such sends would stall the shard. Seats also do it as they apply an entry, so two releases could differ on an outcome.
- A new salt for the repeat let the retry be proved. But if a bridge had handed the post in an hour after its send, that copy's tombstone did not cover the repeat, so deleted text could return.

Keeping the tick in the erased record would settle it, and needs a new format.

**Fix.** An erased record [keeps its first ID](../first-id.md), and `Record.Held` tries the ticks around that. The search costs what it did. A post that 0.8.4 or a shard at level 0 saved again has no first ID, and stays as it was.

**Tests.** `TestItsDeviceCanProveWhatAPostHeldThatWasSavedAgainMuchLater`, and the retries in `TestAPostThatTwoForcesStrandAnswersToItsKeyAndToEveryIDThatItHasHad`.
