# A leader of 0.8.3 takes a repeat from before a restore

**State:** fixed

**Found** by a model-run tester, with bridges of 0.8.3 and newer commands and clients. A restore replaced a host, and a plain force came later. An idle sender's next post then published again a post that had been deleted before the restore.

**Cause.** The second force names the restore's epochs with its own, and also [names the restore](repeat-republishes-deleted-post.md). Only the leader heeded that field, and one of 0.8.3 does not know it.

**Fix.** Both clients begin the epochs to repeat at the last restore. Raising `From` in the map would have reached old clients too, but bridges would then skip damaged folders that they should hand in.

**Cost.** None. The bug still shows while both the sender and the leader are of 0.8.3.

**Tests.** `TestNoPostFromBeforeARestoreIsRepeated`, and "no epoch from before a restore counts as stranded" in `netmap.test.ts`.

**Since then.** Those tests went in 006ff058, when [senders stopped repeating acknowledged posts](../first-id.md).
