# Far from a channel's home, followers of large values fell behind without bound

**State:** fixed

A model-run tester wrote 800 KiB of values a second over round trips of 200 ms. After 50 s, followers of the counts were 30 s late.

**Cause.** A feed asked for one page of 128 KiB at a time, and each took two or three round trips.

**Fix.** A feed's pages may have 1.5 MiB, and so may those of a follower that catches up with a filter. [The design](../state-reads-under-load.md) has the measurements and the cost.

**Test.** `TestFollowersOfCountsKeepUpWithAChannelsLimitFarFromItsHome` and `TestABridgeMayAskForALargerPageThatStillFitsAFrame`.
