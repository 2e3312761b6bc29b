# Restoring a backup from before the upgrade gave the same `seq` another count of posts

**State:** fixed

**Found** by a model-run tester. A head counted 15 posts before the restore of a backup of 0.7.0, and 10 after it.

**Cause.** Deletions that had expired by the upgrade count as posts. The backup has an earlier cutoff, and so counted fewer.

**Fix.** Each seat notes the last cutoff of the old formats beside its witness. A survivor applies that, as far as the force itself lets messages expire.

**Cost.** One more small file among the notes. A survivor without it [still counts by the backup](force-cannot-know.md), as does a restore that brings the expired messages back.

**Test.** `TestABackupFromBeforeTheUpgradeRestoresWithTheCountsThatReadersHaveSeen`.
