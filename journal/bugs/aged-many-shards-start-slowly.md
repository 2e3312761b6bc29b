# 128 shards on three bridges make 79,000 files a month, and a replaced bridge then starts and stops slowly

**State:** open

**Found** by a model-run tester of old stores, on the real programs. With 30 days of quiet talk (258 MB), a bridge that had just been refilled took 91 s to answer `/livez` and 162 s to stop. Nothing was lost.

**Cause.** `tableEnd` gives every shard and period of 70 minutes tables of its own, however small. After a refill one memtable spans thousands of periods, and a start flushes those one by one before it serves the admin address. The slow stop seems to be the compaction that follows.

**Not tried.** Quiet periods could share tables. That is a new layout of the files, which changes how much a purge rewrites and a mending fetches. Existing stores would need their tables merged, since Pebble never merges tables that do not overlap.

**Test.** `TestQuietPeriodsShareTables` is expected to fail.
