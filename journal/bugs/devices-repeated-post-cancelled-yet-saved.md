# After a `maybe-saved`, cancelling the post's repeat answered "cancelled"

**State:** fixed

**Found** by a model-run tester. The message was in the channel.

**Cause.** The doubt belonged to the first post's place in its lane, and ended with it.

**Fix.** The client remembers the channel, key and payload hash of each post that failed in doubt, and a repeat inherits the doubt. An error that proves the key to name another message clears it.

**Not taken.** The lane's barrier names the key too, but only the last one, and only for a minute.

**Cost.** Up to 10,000 names in memory. They are not stored, so after a restart the answer for a new post speaks only of that post, as it does beside another device's send with the same key.

**Test.** "the repeat of a post that may be saved may be saved too" in `endings.test.ts`.
