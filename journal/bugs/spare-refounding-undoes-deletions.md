# An epoch that was begun a second time lacked the spares' deletions

**State:** fixed

**Found** by a model-run tester of [the spares](survivor-one-bad-seat-stalls-forced-shard.md), which caused it. The survivor lost its data during the refill and was restored from the same backup, without a new force. Deleted text was served again.

**Cause.** Only a later epoch made a seat take its spare back. In the same one it told the deletions of its empty database.

**Fix.** [The survivor's question brings the spare back](spare-given-up-before-spare-is-back.md). The seat then no longer tells of its term in the epoch, so the survivor keeps the highest that it has heard, and begins above it.

**Not covered.** By reading, a bridge that is unseated while its copy is in a spare does not pass that copy's deletions to the leader.

**Test.** `TestAnEpochThatIsBegunAgainGetsTheDeletionsOfASpare`. The find's script holds.
