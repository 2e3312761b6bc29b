# A disk that failed during a backup ended the bridge with a panic

**State:** fixed

**Found** by a model-run tester, in a recorded load on the real programs. Nothing was lost.

**Cause.** A backup begins with a flush, for which Pebble closes its write-ahead log and makes another. It panics if either step fails, and does not call the logger by which the store hears of other failures.
Any other flush could do the same, as could a full memtable.

**Fix.** The store's file system itself reports a failure to make, write, sync or close the live log, so the bridge ends with "the disk failed". A running backup returns that error. A failure in the backup's own copy still fails only the backup.

**Test.** `TestADiskThatFailsAsTheLogIsChangedEndsTheStoreWithoutAPanic`, which panicked first.

**Since then.** That test went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
The product has [the released fix of the same bug](operator-N37-backup-panics-bridge.md), with `TestAnyFailureOfTheLogHaltsTheStoreWithoutAPanic`.
