# One bridge that loses 12% of its packets made posts late and sends fail

**State:** fixed

**Found** by a model-run tester, with three bridges over 150 ms round trips. Deliveries took up to 7.6 s, and 24 to 128 sends failed, where killing that bridge cost 1.3 s.

**Cause.** Nothing compared a lossy seat with sound ones, so it kept its feeds and its peers, and often its leads.

**Fix.** [Seats judge seats](../seats-judge-seats.md), which also has the cost. In one run of the tester's script the slowest delivery took 3.7 s, and 0.84 s after the first 15 s. No send failed.

**Tests.** `TestASeatThatIsFarWorseThanBothOthersIsFoundAndStaysSo`, `TestFeedsLeaveASlowSeatForBothOthersAndReturnOnceItHasRested`, `TestASlowSeatsPeersAreCalledAwayAtAPaceThatSuitsTheCaller` and the transcript `called.txt`. The rig has it as `--slow-bridge loss`.
