# A late clearing missed a value that a force had taken from the log

**State:** fixed

**Found** by a model-run tester, before the release. The value was served again after the bridges that knew of its clearing had returned.

**Cause.** The force gives such a value the next epoch, and a clearing reaches no later epoch than its own. Erasures of posts already went by the ID in the log.

**Fix.** `endedValues` does so too.

**Test.** `TestAClearingReachesAValueThatAForceHasTakenFromTheLog`, seen failing first.
