# One user who floods many channels gets light users refused (K24)

**State:** partly fixed

**Found** by a model-run tester of the clients' records, on the real programs.

**Cause.** A flood had spent each channel's allowance, and only the post just after the flooder's was spared that debt. Also, a flood that is spread over four shards took 12 s to show in each.

**Fix.** A flooder's posts have an allowance of their own, which counts everyone's, and the others are measured only against each other. It feels eight times the pressure. Until it shows in the shard, whoever asks twice running in a channel is counted so, and the post after one of its refusals has a second burst.

The find's refusals, of about 400 light posts a run: 23 at first; 3 with the second allowance; 4, 1 and 11 with the steeper pressure, which I had wrongly expected to be enough; 0 to 7 with the repeater, all in the first 3 s where I looked; 1 in six runs with the second burst. Giving that burst to every post beside a refused repeater let a crowd's flood pass the budget by too much.

What is left: a light user can still be refused in a flood's first seconds, while the pressure overshoots.

**Cost.** A channel can take one more burst in a flood.

**Test.** `TestALightPostThatFollowsAnotherPaysNoFloodsDebt`, `TestAPressureThatHoldsAFlooderToTheHabitLeavesOthersRoom` and `TestAFloodThatIsSpreadTooThinToShowShutsNoNeighbourOut`, which failed first. `test/known/run record-K24-flooder-gets-others-refused` shows the rest, in about one run of six.
