# A force from an older backup gave up the posts in newer damaged folders

**State:** partly fixed

**Found** by a model-run tester. Two seats had set their databases aside, and the third had a sound older backup. Only that seat could be the survivor, and the force lost 154 posts that the folders had.

**Cause.** A folder counted only as a source for holes, or when no seat held anything. Only bridges that had not answered a force handed posts in.

**Fix.** A bridge's status says whether it has such a folder. The force names such a holder among those that hand in, if it has no other copy or the marks show the survivor to be behind.
It names none when the operator passes over a later sound copy, since that sets a shard back on purpose. Senders repeat nothing for these bridges.
A folder now counts by its own epoch, and not by that of each post, so it also supplies the earlier epochs that a backup lacks.

**Options.** Recovering the folder in place of the backup would keep the IDs, but trades a sound copy for one whose worth is not known until it has been read.

**Tests.** `TestAForceFromAnOlderBackupKeepsThePostsInDamagedFolders` failed first, on the real programs. The tester's run lost 154 posts again before the fix, and none after it.

**Cost.** The posts get new IDs and times. One whose deletion no bridge and no folder knows any more comes back, as it would from a later backup.
Each start of a named bridge reads its folders again until they are deleted. A named seat that also has an old copy keeps that in one more folder.

**Still open.** Each folder is handed in by itself, so a post is missed if one folder has only its logged send and another only its send key.
`TestAPostIsHandedInWhoseSendAndKeyLieInTwoFolders` is expected to fail: one folder hands in 3 of 3 posts, and the same tables in two folders none. All 3 come if the channel's head lies with the log. No fix has been tried.
Of 28 random runs after the fix, one lost a post that a sound part of a folder had. It lay at the edge of damage in a write-ahead log, so it probably had [no send key left](operator-cut-table-loses-posts-that-log-has.md).
