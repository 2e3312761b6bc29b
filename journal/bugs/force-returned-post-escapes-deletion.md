# A post that is saved again after a force cannot be deleted by the ID of its ack

**State:** open

**Found** by a model-run tester. The far side acknowledged two posts, and the shard was forced. A moderator deleted one before the bridges returned, and its author deleted the other afterwards. Both got 400, and both texts were served.
The new ID deletes such a post, and so does `shardline erase`, but its sender learns that ID only by reading the channel.

**Cause.** `Judge.SendAgain` drops the old ID. A deletion names only an ID, and `Judge.Retarget` can compute only the IDs that a survivor's log was given.

**What a fix needs.** One is possible, and none has been built. These were considered:

- A table of old IDs in the leader's memory ends with its lead, so the answer would depend on elections.
- An entry for the old ID in the index of send keys is backed by no record, so it could not be checked or rebuilt from the records.
- The old ID in the record settles a deletion after the return. It needs a new format of records, which both clients read, and a feature level.
- A deletion before the return also needs a new kind of tombstone, which names only an ID and whose right is checked once the post's author is known.

**Test.** `TestAStrandedPostIsDeletedByTheIDOfItsAck` is expected to fail. It does require that the new IDs delete the posts, and that a further hand-in leaves them deleted.
