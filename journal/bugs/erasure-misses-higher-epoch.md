# An erasure on the old side of a force missed that user's earlier posts on the forced side

**State:** partly fixed

**Found** by a model-run tester. `erase` had succeeded, and `recover` then saved her post.

**Cause.** As for [clearings](recovered-write-undoes-later-clearing.md).

**Fix.** The holders judge a stranded post by the same rule.

**What is left.** If the forced side stays, the post was never stranded, and is served until the operator erases again. Stamps cannot tell this from an erasure whose clocks were ahead, which must not delete later posts. Telling the operator to erase again is untried.

**Test.** `TestAClearingOrAnErasureEndsWhatWasStrandedInAHigherEpochOnlyIfThatWasARivals`, and `TestAnErasureOnTheOldSideOfAForceReachesAnEarlierPostThatTheForcedSideServes`, which is expected to fail.
