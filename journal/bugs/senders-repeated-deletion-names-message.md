# After a 0.3.0 client's deletion, the same user's repeat was acknowledged with the message's own ID

**State:** fixed

**Found** as a lead by a model-run tester of the fixes to sending, and repeated on real bridges with TypeScript clients of both releases. Of 10 repeats, all named the message when either call came from 0.3.0, and none when both came from 0.4.0. No first deletion did. `Peer.Delete` allows that ack only when another user has deleted the message. The message is deleted in every case.

**Cause.** The home found a user's earlier deletion by its send key, and 0.3.0 takes a random one. Under another key the leader sees only that the message is erased, and [answers with its ID](readers-repeated-delete-floods-channel.md). Deleting a message by both of the IDs that a force has given it did the same.

**First fix.** For an erased message the leader also looked under the key that a current client takes, for each epoch. That left the deletions that 0.3.0 clients had stored under random keys, which outlast those clients.
A search of the channel has no bound, and would hold the leader up at any author's wish. Saving a second deletion brings back the flood.

**Second fix.** A message's tombstone in [the set of deletions](../deletions.md) names its deletion, whatever the key. The upgrade builds the set from the stored records.

**Test.** `TestARepeatedDeletionGetsTheFirstAckByEitherIDAndUnderARandomKey` failed before the first fix, and `TestARepeatedDeletionGetsTheFirstAckWhateverItsKey` before the second.
