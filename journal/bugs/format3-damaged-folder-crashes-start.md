# A bridge with a `damaged-N` folder panicked at every start

**State:** fixed

**Found** by a model-run tester of the store, on the real programs.

**Cause.** [The deletion of such folders](K13.md) asked the bridge whether its shards are served while the store was still opening. That set the feeds going, which need the store.

**Fix.** No shard counts as served until the store has opened.

**Cost.** None.

**Test.** `TestABridgeWithDamagedDataBesideItsOwnStartsHoweverSlowly`, which panicked first.
