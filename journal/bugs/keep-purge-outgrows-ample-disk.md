# A purge needed a whole period's room, and without it filled the disk every 12 s

**State:** fixed

**Found** by a model-run tester of the store. With 1.4 GiB in one period and 1,100 MiB free, deleted text was still on the disk after 321 s. 16 purges had failed, and each took the disk to 0 bytes. 0.5.0 does the same.

**Cause.** A purge was one compaction of the period, which holds its input until it ends. Nothing stopped a compaction before the disk did, and a write to the log in that moment would have ended the bridge.

**Fix.** A range is compacted in pieces of a quarter of the free disk, cut at the ends of tables, so a roomy disk still has one piece.
And under 128 MiB free, compactions begin no further table once they have written more than is left.
Refusing a purge by the size of its input was rejected: under retention most of that is dropped, and such a purge is what frees a full disk.
The find's script now had the text gone within 121 s, with no failed purge and at least 811 MiB free, in one run.

**Cost.** Each piece flushes the memtable if the period is being written to. A compaction that would only just have fitted now fails.

**Limit.** A piece also rewrites the tables below those that reach across its edges, which can be the whole period of a database under about 600 MB. Where that does not fit, the text stays until there is room,
and the bridge warns and tries again every 10 s. A disk with less than a table of 32 MiB left, or one for each of three compactions, can still be filled for a moment. The early stop was tried only in the store's test.

**Test.** `TestAPurgeNeedsLessRoomThanItsPeriodTakes` and `TestACompactionThatCannotFitStopsBeforeTheDiskIsFull` failed before. The first passed without the fix at first, since its disk refused only new files and the purge wrote one.
