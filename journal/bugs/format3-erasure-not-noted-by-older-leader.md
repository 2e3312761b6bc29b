# An `erase` during a rolling upgrade was not repeated after a restore

**State:** fixed

**Found** by a model-run tester of the store, on the real programs.

**Cause.** A leader of 0.4.0 does not say what it has erased, and the command then [noted nothing](K12.md) for its shard.

**Fix.** It notes the map's epoch and its own time.

**Cost.** That one order goes by the operator's clock.

**Test.** `TestAnErasureIsNotedThoughItsLeaderDoesNotSayWhatItHasDone`.

**Since then.** That test went in a8dfc1a6, when [one set of deletions](../deletions.md) replaced this code.
