# An erasure on the old side of a force missed that user's earlier posts on the forced side

**State:** partly fixed

**Found** by a model-run tester. `erase` had succeeded, and `recover` then saved her post.

**Cause.** As for [clearings](recovered-write-undoes-later-clearing.md).

**Fix.** The holders judge a stranded post by the same rule.

**What is left** is the case in which the forced side stays, so that the post was never stranded. Erasing the user again mends that.
[A fix was built and undone](../erasures-across-epochs.md), since under wrong clocks it deleted posts that were made after the erasure.

**Tests.** `TestAClearingOrAnErasureEndsWhatWasStrandedInAHigherEpochOnlyIfThatWasARivals`. `TestKnownAnErasureOnTheOldSideOfAForceReachesTheForcedSidesEarlierPosts` is expected to fail.
