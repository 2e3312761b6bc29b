# Nobody could delete a restored post that an earlier force had stranded

**State:** fixed

**Found** by a model-run tester. A force stranded a post, and a bridge handed it in. The shard was then restored from a backup with the post's first copy.
That was served under its first ID, and the deletions of its author and of a moderator both failed as invalid. 0.8.3 does the same.

**Cause.** An [alias](force-returned-post-escapes-deletion.md) outlasts a restore. The leader followed it from the ID that the channel had to one that the restore had undone.

**Fix.** The leader follows no alias from an ID under which the channel keeps a message.

**Cost.** One more read for each alias that a deletion meets.

**Test.** `TestARestoredPostIsDeletedByItsOwnIDWhateverItsAliases`.

**Since then.** That test went in 006ff058, when [senders stopped repeating acknowledged posts](../first-id.md).
