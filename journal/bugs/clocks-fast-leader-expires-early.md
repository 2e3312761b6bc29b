# A leader whose clock ran fast expired posts early

**State:** fixed

**Found** by a model-run tester, as a lead. Beside a vacant seat, a leader whose monotonic clock ran at twice the speed expired posts after 53 s of a retention of 100.

**Cause.** Messages aged by the leader's monotonic clock alone. Two wall clocks that agreed could slow that by half, and two that differed not at all.

**Fix.** A leader holds back the time that no follower has seen pass, and its cutoff stays behind a time that two wall clocks have reached. [The design](../clock-drift.md) has the options and the cost.

**Tests.** `TestALeadersFastClockExpiresNothingEarly` and `TestAClockThatRanFastWhileThePartnerWasAwayExpiresNothingEarly`, both seen failing in the simulator, by up to 74 s.
