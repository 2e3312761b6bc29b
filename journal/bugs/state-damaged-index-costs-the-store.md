# One bad block in the index of the state set the whole database aside

**State:** fixed

**Found** by a model-run tester, who flipped a bit in each kind of table that a channel's state uses.

**Cause.** Only tables of records, send keys and tombstones could be mended. The index follows from the state logs, and yet damage there had the bridge refill all its shards, or a survivor recover from a `damaged-N` folder.

**Fix.** Each shard's index has tables of its own. The bridge cuts a damaged one out, and builds that shard's index afresh.

**Test.** `TestADamagedTableCostsNoValueAndLetsNoRetryOverwriteOne`.
