# 128 shards on three bridges make 79,000 files a month, and a replaced bridge then starts and stops slowly

**State:** partly fixed

**Found** by a model-run tester of old stores, on the real programs. With 30 days of quiet talk (258 MB), a bridge that had just been refilled took 91 s to answer `/livez` and 162 s to stop. Nothing was lost.

**Cause.** `tableEnd` gives every shard and period of 70 minutes tables of its own, however small. After a refill one memtable spans thousands of periods, and a start flushes those one by one before it serves the admin address. The slow stop seems to be the compaction that follows.

**Fix.** Imported periods already shared tables, so that layout needs no new format. Now any history of 64 periods or more does, in aligned volumes of about 1 MiB (`store/volumes.go`). The store learns how thin a history is from its tables when it opens, and from a refill's records as they arrive.
A start knows no sizes until it has flushed, so there a shard's periods share tables after its fourth. A force's spare uses the same volumes.

| 9 shards of 617 periods and 3 KB each, staged in one store, one run each | before | after |
| --- | --- | --- |
| Files | 5,574 | 57 |
| Stopping | 6.7 s | 0.3 s |
| Starting after a kill, and stopping again | 5.6 s, 5.6 s | 0.3 s, 0.005 s |

The tester's 128 shards were not run again on the real programs.

**Cost.** A deletion in such a volume rewrites about 1 MiB, and more where a thin history has a dense stretch, up to a table's 32 MiB.

**Left.** A shard that ages in place still leaves a table for each period, since Pebble merges only tables that overlap. That costs files, and no long start or stop was seen from it. [The unreleased work](../aged-stores.md#files) merged them in the background, which changes the tables of every small store, and was not brought over.

**Tests.** `TestARefilledThinHistorySharesTablesAndStillExpiresFromTheDisk` and `TestAStartAfterARefillWritesFewTablesAndKeepsThemShared`. `TestQuietPeriodsShareTables` shows what is left, and is expected to fail.
