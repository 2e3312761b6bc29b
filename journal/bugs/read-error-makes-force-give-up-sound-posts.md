# Reads that failed during a force made it give up posts that lay sound on the disk

**State:** fixed

**Found** by a model-run tester. With `--empty`, 30 posts were served as lost records.

**Cause.** `readFile` dropped EIO, for recoveries, loans and rescues alike.

**Fix.** [One reader](../failed-reads.md) returns the error, and the survivor tries again.

**Cost.** A force waits up to 2 minutes for a bad sector.

**Test.** `TestNoFailedReadMakesAForceGiveUpASoundPost`.
