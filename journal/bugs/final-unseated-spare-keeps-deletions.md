# A bridge that is unseated in mid-refill never returns the deletions in its spare

**State:** open

**Found** by reading, and shown on real processes by a model-run tester of [the spares](survivor-one-bad-seat-stalls-forced-shard.md). During a restore's refill all three hosts fail, and the same backup is restored again beside two new bridges. The old two come back, and deleted text stays served.

**Cause.** An unseated bridge returns what its database has, and only a seat's start takes a spare back.

**Why it stays.** A fix is possible, and was not tried: such a bridge could take its spare back before it returns deletions.

**Test.** `test/known/run final-unseated-spare-keeps-deletions`, which is expected to fail.
