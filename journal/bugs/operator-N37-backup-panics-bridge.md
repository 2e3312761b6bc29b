# A disk that failed during a backup ended the bridge with a panic

**State:** fixed

**Found** by a model-run tester, in a recorded load. Nothing was lost.

**Cause.** A backup begins with a flush, for which Pebble closes its write-ahead log and makes another. It panics if either step fails. Any other flush could do the same, as could a full memtable.

**Fix.** The store's file system halts the store at any failure to make, write, sync or close the live log, so the bridge ends with "the disk failed". A failure in the backup's own copy still fails only the backup.

**Cost.** None.

**Test.** `TestAnyFailureOfTheLogHaltsTheStoreWithoutAPanic`, which panics without the fix.
