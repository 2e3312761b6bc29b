# Deleting one's own stranded post can publish it again, and fail as invalid

**State:** fixed

**Found** by a model-run tester, on the real programs, and also in 0.8.3. A force lost a post, and the post's own device then deleted it, before anything else was sent to that shard.
The answer was `400 invalid`, "the channel keeps no message with that ID", and the text was back in the channel. That was so in 4 of 4 runs, from 0 to 30 s after the force. A second deletion succeeds.
It does not show once any channel of the shard has had a post. A TypeScript deletion that was in flight across the force got the same result.

**Cause.** The device repeats the post, and sends the deletion right behind it. `Desk.judgeDeletion` would have the deletion wait for that repeat. But it first let any deletion into the log whose ID is later than the shard's applied stamp,
and a stranded post's ID is that until the new epoch logs a time. The deletion was then applied with the old ID, and only the leader follows [aliases](force-returned-post-escapes-deletion.md), before the log.

**Fix.** That first rule no longer covers a deletion that names an earlier epoch's ID and is behind another send. If its message is not there, it is told to try again, and by then the repeat has left an alias.

**Cost.** Such a deletion takes one more attempt, as it already did in a shard that had had a post.

**Test.** `TestADeletionBehindItsPostsRepeatFindsItInAQuietShard`.

**Since then.** That test went in 006ff058, when [senders stopped repeating acknowledged posts](../first-id.md).
