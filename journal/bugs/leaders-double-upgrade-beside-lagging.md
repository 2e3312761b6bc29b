# Two bridges that were upgraded from 0.3.0 at once stalled beside a third that needed a refill

**State:** fixed

**Found** by a model-run tester of [the fix for an empty third](upgrade-two-at-once-beside-empty-stalls.md), in 2 of 2 runs. The third bridge, of 0.3.0, had missed 50 MB. Upgrading it ended the stall, with every message. The manual says to upgrade one bridge at a time.

**Cause.** A seat that comes from format 2 refills nobody until both others agree with it. One of 0.3.0 tells its heads only once it is cleared, and needs the refill for that.

**Fix.** Protocol 3 lets no bridge of 0.3.0 run beside a later one. All three are upgraded together, and an upgraded seat tells its heads before it is cleared.

**Test.** `TestTwoSeatsThatAreUpgradedBesideAnEmptyOrLaggingOneAnswer`, and `TestAProgramOfAnOlderProtocolIsToldToUpgrade`.
