# A former holder kept its copies for long over long round trips

**State:** fixed

**Found** by CI, before any release had it.

**Cause.** [A copy now goes only once its holders vouch for it](leads-healing-deletes-copy-from-before-force.md). The bridge asked one holder of one shard at a time, which took 7 s for each shard at 500 ms.

**Fix.** It asks the three holders, and about four shards, at once.

**Test.** `TestAFormerHolderDeletesItsCopiesOverLongRoundTrips`, unchanged, failed in 3 runs of 3 and then passed 12 of 12.

**Cost.** Up to twelve links at once.
