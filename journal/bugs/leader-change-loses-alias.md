# A post that was repeated across a change of leader could not be deleted by the ID of its ack

**State:** fixed

**Found** by a model-run tester. One leader logged a sender's repeat, and the next committed it. The text was served, and its author's deletion failed as invalid.

**Cause.** The leader added the [alias](force-returned-post-escapes-deletion.md) only for an attempt that it had logged itself. A repeat that found its key taken got none, also if a force or another device had saved the post.

**Fix.** Such a repeat now gets its alias too. No rate limit applies to it, so a second trace notes that the message has one from that epoch, and it gets no more.

**Cost.** One more trace for each such post. A leader that dies within a quarter of a second of its ack can still take the alias with it.

**Test.** `TestARepeatThatFindsItsPostSavedStillGetsOneAlias`.

**Since then.** That test went in 006ff058, when [senders stopped repeating acknowledged posts](../first-id.md).
