# A damaged table of a seat that a bridge had lost was never mended

**State:** partly fixed

A model-run tester of the store suspected it by reading. No compaction gets past such a table, so even the shard's deletion could not take it off the disk.

**Fix.** Once the shard's data is discarded, the table's range is cut out.

**What is left.** While the data is kept for a seat that may come back, the table stays as it is, since the present seats talk only to each other. It is mended when the seat returns. By reading, it can hold up purges meanwhile if it is among the newest tables. That was not reproduced.

**Test.** `TestADamagedTableOfADiscardedShardHoldsUpNoPurge`.
