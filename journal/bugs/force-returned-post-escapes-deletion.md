# A post that is saved again after a force cannot be deleted by the ID of its ack

**State:** fixed, apart from a limit

**Found** by a model-run tester. The far side acknowledged two posts, and the shard was forced. A moderator deleted one before the bridges returned, and its author deleted the other afterwards. Both got 400, and both texts were served.
The new ID deletes such a post, and so does `shardline erase`, but its sender learns that ID only by reading the channel.

**Cause.** `Judge.SendAgain` drops the old ID. A deletion names only an ID, and `Judge.Retarget` can compute only the IDs that a survivor's log was given.

**Fix.** The leader adds an alias from the old ID to the new one to the shard's set of deletions, and follows it before it judges a deletion. The set outlasts elections, refills and forces.
An alias has the form of a trace that matches no message, so no format changes, and 0.8.2 keeps it and passes it on. A bridge hands in again at each start, which gives aliases to the posts that 0.8.2 had saved again.
A sender can claim any old ID for a repeat, so that alias counts only for its own user. Otherwise it could steer a moderator's deletion to a decoy.

**Cost.** One or two traces for each post that is saved again, which stay for good. An alias reaches the other seats within about a quarter of a second. If its leader dies sooner, the old ID fails until that bridge is back or the post is handed in again.

**What that left open.** A deletion before the post's return fails as invalid, and must be repeated afterwards. Only the post's own device is spared that, since it [repeats the post first](stranded-posts-return-out-of-order.md).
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

**With the first ID.** [The record now keeps its first ID](../first-id.md), so every seat adds the alias itself, and no election or force loses it. Senders repeat nothing, so no alias rests on a sender's word.
If a sender has retried the post under its key, the bridge that returns with the first copy adds the alias. From then on, every ID that the post has had deletes it.

**The limit.** While the post is stranded, a deletion fails as invalid, and its text says to delete again after the recovery. No design can acknowledge it then:

1. An ack says that the text is no longer served. Take two histories in which the cut-off bridges acknowledged a post A, and its sender restarted and saved a post X in the new epoch.
2. In one, X is A's retry under the same key. In the other, A had another key, and X is unrelated. Only the cut-off bridges know A's key, so every bridge in reach holds the same bytes in both.
3. A moderator deletes A's ID. An ack is true in the first history only if X is erased, and erasing X destroys an unrelated post in the second.

So the answer must be an error until one of those bridges is heard. An error must save nothing, so the deletion cannot be kept for later either. The answer is true, and nothing that was acknowledged is undone.
The argument does not cover the time after such a bridge has returned and before the operator recovers. The leader could then ask every bridge for the post. That was not built: the post is not served meanwhile, and the error is still true.

A TypeScript deletion that was under way during the force ends `invalid` with `maybeSaved`. That is right too. If the cut-off bridges saved it, the post does not return, and otherwise it does.

**Tests.** `TestADeletionOfAStrandedPostFailsPlainlyUntilThePostOrItsRetryIsKnown`, and "a deletion that is under way across a force says that it may be saved, and works once its post is back" in `stranded.test.ts`.

**A second reader,** a model, agrees. While the post's bridges are away, an ack would be false in one of two histories that look the same. Once one is back, a design could do better, as the entry says. In both cases the deletion gets a true error and no text is served, so this is neither a loss nor a wrong answer.
