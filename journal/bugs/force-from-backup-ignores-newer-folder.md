# A force from an older backup gave up the posts in newer damaged folders

**State:** fixed

**Found** by a model-run tester. Two seats had set their databases aside, and the third had a sound older backup. Only that seat could be the survivor, and the force lost 154 posts that the folders had.

**Cause.** A folder counted only as a source for holes, or when no seat held anything. Only bridges that had not answered a force handed posts in.

**Fix.** A bridge's status says whether it has such a folder. The force names such a holder among those that hand in, if it has no other copy or the marks show the survivor to be behind.
It names none when the operator passes over a later sound copy, since that sets a shard back on purpose. Senders repeat nothing for these bridges.
A folder now counts by its own epoch, and not by that of each post, so it also supplies the earlier epochs that a backup lacks.

**Options.** Recovering the folder in place of the backup would keep the IDs, but trades a sound copy for one whose worth is not known until it has been read.

**Tests.** `TestAForceFromAnOlderBackupKeepsThePostsInDamagedFolders` failed first, on the real programs. The tester's run lost 154 posts again before the fix, and none after it.

**Cost.** The posts get new IDs and times. One whose deletion no bridge and no folder knows any more comes back, as it would from a later backup.
Each start of a named bridge reads its folders again until they are deleted. A named seat that also has an old copy keeps that in one more folder.

**Second fix.** Each folder was handed in by itself, so a post was missed if one folder had only its logged send and another only its send key. Of 28 random runs after the first fix, one also lost a post that probably had [no send key left](operator-cut-table-loses-posts-that-log-has.md).
[Sifting](../sifting.md) has replaced the hand-in, and with it the rules above for which bridges a force names. It reads every folder whatever the force, and keeps every logged post that the shard lacks. It puts each folder together with all the others as sources, to learn which of those are due.

**Test.** `TestAPostIsDueWhoseSendAndKeyLieInTwoFolders`. Before the fix, the two folders gave 0 of 3 posts. The 28 random runs were not repeated.
