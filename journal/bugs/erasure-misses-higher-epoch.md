# An erasure on the old side of a force missed that user's earlier posts on the forced side

**State:** partly fixed

**Found** by a model-run tester. `erase` had succeeded, and `recover` then saved her post.

**Cause.** As for [clearings](recovered-write-undoes-later-clearing.md).

**Fix.** The holders judge a stranded post by the same rule.

That left the case in which the forced side stays, so that the post was never stranded. An erasure now has the operator's time, and
[reaches an epoch that began without it](../erasures-across-epochs.md).

**What is left.** An erasure that an earlier release has made, or that only an operator's folder still has, lacks that time. Nothing tells it from one
[under clocks that were ahead](operator-erasure-dated-ahead-deletes-later-posts.md), so it spares the forced side. Erasing the user again mends that.

**Tests.** `TestAClearingOrAnErasureEndsWhatWasStrandedInAHigherEpochOnlyIfThatWasARivals`, `TestAnErasureReachesAHigherEpochOnlyIfThatBeganWithoutItAndAsFarAsAllClocksAgree`
and `TestAnErasureOnTheOldSideOfAForceReachesWhatTheForcedSideHadSavedByThen`.
