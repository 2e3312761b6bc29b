# A failed `stat` made a bridge delete a `damaged-N` folder

**State:** fixed

**Found** by a model-run tester. The folder had the only copy of ten posts.

**Cause.** Any error passed for a free name. The clean-up after the next failure then removed the folder of that name.

**Fix.** Only ENOENT means free. The same went for a backup's folder, a following backup's, a new data folder, notes and the wiping of logs. See [the design](../failed-reads.md).

**Cost.** A step that used to go on after such an error now fails. Nothing was measured.

**Test.** `TestNoFailedReadLetsANewFolderReplaceAnOldOne`.
