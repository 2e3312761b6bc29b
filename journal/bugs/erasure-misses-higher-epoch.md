# An erasure on the old side of a force missed that user's earlier posts on the forced side

**State:** partly fixed

**Found** by a model-run tester. `erase` had succeeded, and `recover` then saved her post.

**Cause.** As for [clearings](recovered-write-undoes-later-clearing.md).

**Fix.** The holders judge a stranded post by the same rule.

**What is left.** If the forced side stays, the post was never stranded, and is served until the operator erases again. The forced side holds the same two things in another history: an erasure of the old epoch that is dated after the force, and a post of the new epoch that is dated before the erasure. There, the erasure was made before the force, [under clocks that were ahead](operator-erasure-dated-ahead-deletes-later-posts.md), and the post must stay. When the erasure arrives does not tell them apart, since its only keeper may have been away at the force. So any rule on the stored data either misses the erased post or destroys a confirmed one, and only the miss can be mended afterwards. A fix needs a new fact in each erasure, such as the operator's own time beside the shard's, and that changes the tombstones and the operator's file. It was not built.

**Test.** `TestAClearingOrAnErasureEndsWhatWasStrandedInAHigherEpochOnlyIfThatWasARivals`, and `TestAnErasureOnTheOldSideOfAForceReachesAnEarlierPostThatTheForcedSideServes`, which is expected to fail.
