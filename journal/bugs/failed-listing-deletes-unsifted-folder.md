# A failed listing made a bridge take a `damaged-N` folder for empty, and delete it

**State:** fixed

**Found** by a model-run tester. The folder had the only copy of ten posts.

**Cause.** The listing's error was dropped, and no files pass every proof.

**Fix.** The function that deletes lists the folder itself, and asks about each file. See [the design](../failed-reads.md).

**Cost.** A folder stays on the disk for as long as it cannot be listed. The listing's time was not measured. [The design](../failed-reads.md) has what all these fixes cost.

**Test.** `TestNoFailedReadLetsAnUnsiftedFolderBeErased`. It was written after the fix, since the function's form changed. The tester's script showed the bug before.
