# A bridge that is unseated in mid-refill never returned the deletions in its spare

**State:** fixed

**Found** by reading, and shown on real processes by a model-run tester of [the spares](survivor-one-bad-seat-stalls-forced-shard.md). During a restore's refill all three hosts fail, and the same backup is restored again beside two new bridges. The old two come back, and deleted text stays served.

**Cause.** An unseated bridge returned what its database had, and only a seat's start took a spare back.

**Fix.** Deletions are kept in [a set](../deletions.md) that is no part of the copy, so discarding the copy for a spare leaves them where they are. Taking the spare back first would have mended only this case.
The upgrade from an older format does take it back, to find its deletions.

**Test.** `TestABridgeThatIsUnseatedInMidRefillKeepsItsDeletions` replaces the script that showed the bug. `TestAMigrationFindsTheDeletionsOfASpare` covers the upgrade.
