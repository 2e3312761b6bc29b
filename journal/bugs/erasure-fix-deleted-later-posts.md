# An unreleased fix let an erasure delete its user's later posts

**State:** fixed

**Found** by a model-run tester, in [the rule that let an erasure reach a higher epoch](../erasures-across-epochs.md). The operator's and the bridges' clocks were an hour ahead during `erase`, and the shard was then restored.
The user's later posts were deleted if `erase` had run twice and two bridges were away, if the force came from another folder, or if 0.11.0 had made the force.

**Cause.** The rule took the lack of a note to mean that the new epoch had begun without the erasure. In each case the note was missing for another reason.

**Fix.** The rule is undone.

**Cost.** An erasure on the old side of a force [misses the forced side](erasure-misses-higher-epoch.md), as in 0.11.0.

**Test.** `TestAnErasureLeavesAHigherEpochsPostsHoweverFarAheadItsClocksWere`.
