# A post that is saved again after a force cannot be deleted by the ID of its ack

**State:** partly fixed

**Found** by a model-run tester. The far side acknowledged two posts, and the shard was forced. A moderator deleted one before the bridges returned, and its author deleted the other afterwards. Both got 400, and both texts were served.
The new ID deletes such a post, and so does `shardline erase`, but its sender learns that ID only by reading the channel.

**Cause.** `Judge.SendAgain` drops the old ID. A deletion names only an ID, and `Judge.Retarget` can compute only the IDs that a survivor's log was given.

**Fix.** The leader adds an alias from the old ID to the new one to the shard's set of deletions, and follows it before it judges a deletion. The set outlasts elections, refills and forces.
An alias has the form of a trace that matches no message, so no format changes, and 0.8.2 keeps it and passes it on. A bridge hands in again at each start, which gives aliases to the posts that 0.8.2 had saved again.
A sender can claim any old ID for a repeat, so that alias counts only for its own user. Otherwise it could steer a moderator's deletion to a decoy.

**Cost.** One or two traces for each post that is saved again, which stay for good. An alias reaches the other seats within about a quarter of a second. If its leader dies sooner, the old ID fails until that bridge is back or the post is handed in again.

**Still open.** A deletion before the post's return fails as invalid, and must be repeated afterwards. Only the post's own device is spared that, since it [repeats the post first](stranded-posts-return-out-of-order.md).
To acknowledge it, the leader would have to vouch for a right that it cannot check, or for a post that its sender may have repeated under no old ID. That would be a false ack in place of a true error.

**An attempt that was not kept.** The leader acknowledged a moderator's deletion of any ID that may be stranded, and added a bar for that ID to the set, which hand-ins and repeats obeyed. One run of each case on real processes gave this:

| The post, at the time of the deletion | Without the change | With it |
|---|---|---|
| Only on the unheard bridges | An error, and the text returns | An ack, and the text stays out |
| Repeated by its sender | An error, and the text is served | An ack, and the text is served |
| Sent again under its key by a restarted sender | An error, and the text is served | An ack, and the text is served |

A further kind of alias could mend the second row. In the third, no node in reach links the two IDs, so the ack is false until an unheard bridge returns, and for good if none does.

**Options that were passed over.**

- A table of old IDs in the leader's memory ends with its lead, so the answer would depend on elections.
- An entry for the old ID in the index of send keys is backed by no record, so it could not be checked or rebuilt from the records.
- The old ID in the record settles a deletion after the return. It needs a new format of records, which both clients read, and a feature level.
- A deletion before the return also needs a new kind of tombstone, which names only an ID and whose right is checked once the post's author is known.

**Tests.** `TestAStrandedPostIsDeletedByTheIDOfItsAck`. `TestAStrandedPostCanBeDeletedBeforeItReturns` is expected to fail.
