# A following backup that could not advance kept deleted text

**State:** fixed

**Found** by a model-run tester, who read the code and then reproduced it on real processes. No release had it.

After an undetected rollback, a following backup rightly kept its copy. Messages that were then deleted, erased or expired stayed on its disk for as long as it ran.
The same held for its spare after a force, for a copy with no room for a spare, and for a shard that a changed `--shard` left out.

**Cause.** It took the shard's tombstones, but erased a message only when a snapshot brought the record that deleted it. It learnt the retention cutoff only from a whole snapshot.

**Fix.** The tombstones now come with the cutoff, and come even if the copy cannot enter a new epoch. The spare is purged as a seat's is.
After two failed rounds in a row, the copy is erased in place as a former seat's is. Every erasure counts there, since one of the copy's own epoch has not seen the posts that a rollback lost.
A start that leaves out a shard which the folder has is refused.

**Tests.** `TestDeletedAndExpiredTextLeavesAFollowingBackupThatARollbackHolds` and `TestFollowingBackupsOfSomeShardsEachRestoreTheNetworkTogether` failed before the fix.
