# During an upgrade, `network check` passed though a repeat of an erasure had failed

**State:** fixed

**Found** by a model-run tester's reading of the code, and then shown by the test, which does not run `check` itself.

**Cause.** `check` only warns if a shard's leader is too old to repeat erasures. The shards' failures were joined, so one such leader excused all the others.

**Fix.** The failures count as that one only if they all are.

**Test.** `TestAnOlderLeaderExcusesNoOtherShardsFailure`, which failed first.

**Since then.** That test went in a8dfc1a6, when [one set of deletions](../deletions.md) replaced this code.
