# The repeat of a deleted post that a release before 0.4.0 sent gets `key_deleted`

**State:** a limit. No design can mend it for a post that is deleted already.

**Found** in the last check of 0.8.4, with a store of 0.2.0: six repeats of deleted posts got `key_deleted` in place of their acknowledgment.
The error names the message's ID, and nothing is saved twice. The promise said "0.2.0", but 0.3.0 is the same.

**Cause.** An erased record has `SHA-256(salt | payload)` and 8 bytes of `SHA-256(salt)`. Since 0.4.0 a device [derives the salt](connectors-key-of-deleted-message-swallows-post.md) from its secret key, so it can make it again. Earlier releases drew 16 random bytes, and forgot them once the send was settled.

**Why no design can help once the post is deleted.** In one history the post had the text of the new send, which must then be acknowledged. In the other it had another text, and the new send must get an error, or it would be acknowledged and dropped.
The deletion has taken the text and the salt off every disk, as promise 16 demands, and the device has neither. The two hashes are all that differs between the histories.
To test a text against them takes the salt, which is a search among 2^128. Any shorter way would let whoever has a bridge's disk guess deleted texts, which is what the salt is there to prevent.
So one answer must serve both histories, and `key_deleted` with the message's ID is true in both. It is what every other device of the user gets.

**A post that still has its text** could be served better when it is deleted later. The bridge could seal its salt to the sender's key, keep that in the tombstone and return it with the error, and the client could open it and repeat the send under that salt.
That has not been built. It needs a new stored field, a new one on the wire, and public-key encryption in both clients, all only for messages of two old releases.
A repeat under the first salt would also let a send that names it overtake others, which [is why](connectors-key-of-deleted-message-swallows-post.md) no two calls share a salt.

**A second reader,** a model, agrees. Once the salt is gone, any test of the text would also let a disk's holder guess it. A post that still has its text could be served better, as the entry says. But `key_deleted` is true in both cases, and nothing is lost or saved twice, so this is a limit.
