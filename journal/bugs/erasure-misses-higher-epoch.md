# An erasure on the old side of a force missed that user's earlier posts on the forced side

**State:** partly fixed

**Found** by a model-run tester. `erase` had succeeded, and `recover` then saved her post.

**Cause.** As for [clearings](recovered-write-undoes-later-clearing.md).

**Fix.** The holders judge a stranded post by the same rule.

**What is left** is the case in which the forced side stays, so that the post was never stranded. Erasing the user again mends that.
[A fix was built and undone](../erasures-across-epochs.md), since under wrong clocks it deleted posts that were made after the erasure.

**`network check` no longer passes meanwhile.** It fails in a folder that has an erasure dated after the force which ended that epoch, until the user has been erased again. That only tells the operator, and deletes nothing.
A force notes the erasures that its own folder already has, so one that wrong clocks have dated ahead is not reported. On the real programs, the tester's scene with the forced side staying now fails that check.

It says nothing in another copy of the folder, or once the shard has been forced again, since the map has only the last force's time. `erase` itself succeeds, since on the old side nothing shows the force.
An erasure that is dated ahead of a force from another folder is reported wrongly, and erasing again then also deletes the user's later posts.

**Cost.** A force notes its folder's erasures. The check can also fail wrongly, as said above. No time was measured.

**Tests.** `TestAnErasureOnTheOldSideOfAForceIsAFaultUntilItIsRepeated`. `TestAClearingOrAnErasureEndsWhatWasStrandedInAHigherEpochOnlyIfThatWasARivals`. `TestKnownAnErasureOnTheOldSideOfAForceReachesTheForcedSidesEarlierPosts` is expected to fail.
