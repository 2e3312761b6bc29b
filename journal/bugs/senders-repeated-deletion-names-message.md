# After a 0.3.0 client's deletion, the same user's repeat is acknowledged with the message's own ID

**State:** partly fixed

**Found** as a lead by a model-run tester of the fixes to sending, and repeated on real bridges with TypeScript clients of both releases. Of 10 repeats, all named the message when either call came from 0.3.0, and none when both came from 0.4.0. No first deletion did. `Peer.Delete` allows that ack only when another user has deleted the message. The message is deleted in every case.

**Cause.** The home finds a user's earlier deletion by its send key, and 0.3.0 takes a random one. Under another key the leader sees only that the message is erased, and [answers with its ID](readers-repeated-delete-floods-channel.md). Deleting a message by both of the IDs that a force has given it did the same.

**Fix.** For an erased message the leader also looks under the key that a current client takes, for each epoch. So any repeat gets the first ack, unless the first call came from 0.3.0. That costs one look-up an epoch, only for such repeats.

**What is left.** Nothing leads from an erased message to a deletion under a random key. A fix is possible, and was not built: an index, which is a new store format, for the sake of one ID in the ack of a client that can be upgraded instead. A search of the channel has no bound, and would hold the leader up at any author's wish. Saving a second deletion brings back the flood.

**Test.** `TestARepeatedDeletionGetsTheFirstAckByEitherIDAndUnderARandomKey` failed first. `TestARepeatedDeletionGetsTheFirstAckWhateverItsKey` shows the rest, and is expected to fail.
