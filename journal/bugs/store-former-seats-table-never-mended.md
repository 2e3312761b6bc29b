# A damaged table of a seat that a bridge had lost was never mended

**State:** fixed

**Found** by a model-run tester of the store, by reading, and then reproduced in the packages' tests.

**How it showed.** It was worse than was guessed. One such table among the newest failed every compaction that Pebble picked, and the rest after each failure held up the purges of all shards.
In an experiment on the store, 60 flushes of another shard left 61 sublevels, and Pebble stops all writes at 200. Data from before a force is kept for good, so this had no end.

**Cause.** Only the present seats mend each other's tables, and the bridge keeps a former seat's data in the same database as the rest.

**Fix.** Once a quorum serves the shard, the bridge links the tables with its messages into a `damaged-N` folder, discards the shard, and cuts the damaged range out. That folder goes [as any other](K13.md) does.
While the shard is stalled the data stays, since the seat may come back, and is then mended.

Mending it from the present seats would not do: after a force they lack it, and under retention they soon do. Cutting out only the range would leave a copy with a hole that it does not know of.

**Cost.** That seat can no longer be given back with its data. The folder is no database, so only Pebble's tools read it. If the log had entries that were not applied, it also has the log's tables, with other shards' recent text.
A stalled shard's table still holds up compactions until the operator has ended the stall.

**Tests.** `TestAFormerSeatsDamagedTableHoldsUpNoPurge`, in which deleted text of another shard was still on the disk after 60 s without the fix, and `TestADamagedTableOfADiscardedShardHoldsUpNoPurge`.
