# Two bridges that are upgraded from 0.3.0 at once stall beside a third that needs a refill

**State:** open

**Found** by a model-run tester of [the fix for an empty third](upgrade-two-at-once-beside-empty-stalls.md), in 2 of 2 runs. The third bridge, of 0.3.0, had missed 50 MB. Upgrading it ended the stall, with every message. The manual says to upgrade one bridge at a time.

**Cause.** A seat that comes from format 2 refills nobody until both others agree with it. One of 0.3.0 tells its heads only once it is cleared, and needs the refill for that.

**Why it stays.** The old release cannot be made to tell. Its heads may be the only evidence that the other two have both lost writes, and a refill would go over them. No fix was built.

**Test.** `TestTwoSeatsThatAreUpgradedBesideAnOldLaggingOneAnswer`, which is expected to fail. It has a stand-in for the old release.
