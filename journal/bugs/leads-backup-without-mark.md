# A backup that had lost its mark passed for a data folder

**State:** fixed

**Found** by a model-run tester who read the code. In a test of the store, such a backup's seat counted as cleared, and its revocations as complete.

**Cause.** Only the empty file `BACKUP` told the two apart.

**Fix.** A database that has tables, and none of the files that opening leaves there, is a backup. The bridge writes the mark again before it opens it.

**Cost.** A copy of a data folder from before 0.5.0 that lacks `db/LOCK` now counts as a backup too.

**Test.** `TestABackupThatHasLostItsMarkIsStillABackup`.
