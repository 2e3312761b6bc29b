# After a mending, a deleted message's text could stay on the disk for good

**State:** fixed

A model-run tester of the store found it. The purge counted as done, and the text was still in an old file.

**Cause.** A mending leaves tables that hide part of their file. The purge deleted a key just after such a table's first, to force it into a compaction. For a table of one key, that lay outside it.

**Fix.** A purge writes the first key of each such table of the shard again, under the state's lock. It fails if any is left afterwards. By reading, a tombstone on either side would not do, since a compaction on the way down may drop both.

**Test.** `TestAPurgeReachesWhatAMendLeftOfATable`.
