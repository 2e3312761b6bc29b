# One user who floods many channels gets light users refused (K24)

**State:** fixed

**Found** by a model-run tester of the clients' records, on the real programs.

**Cause.** A flood had spent each channel's allowance, and only the post just after the flooder's was spared that debt. Also, a flood that is spread over four shards took 12 s to show in each.

**Fix.** A flooder's posts have an allowance of their own, which counts everyone's, and the others are measured only against each other. It feels eight times the pressure. Until it shows in the shard, whoever asks twice running in a channel is counted so, and the post after one of its refusals has a second burst.

The find's refusals, of about 400 light posts a run: 23 at first; 3 with the second allowance; 4, 1 and 11 with the steeper pressure, which I had wrongly expected to be enough; 0 to 7 with the repeater, all in the first 3 s where I looked; 1 in six runs with the second burst. Giving that burst to every post beside a refused repeater let a crowd's flood pass the budget by too much.

That still left one or two refusals in 4 runs of 12. I had put them down to the flood's first seconds, but a model showed the pressure between 0.5 and 1 for as long as the flood lasts.
Light users were then held to their channel's habit, and in a quiet channel a few posts that meet by chance are over that.

So a home now also keeps one habit for all its occasional users together, those with up to eight recent posts. While they keep to it, the pressure is not their doing, and none of them is refused for it. A crowd's flood uses that allowance up with its first posts.
The script then held in 18 runs of 18. In the model, seeds with a light user refused fell from 70, 79 and 89 of 200 (1, 4 and 16 shards) to none. Without room for the flooder's first posts, or without a quicker refill in calm, only one shard was cured.

**Cost.** A channel can take one more burst in a flood, and a home about sixteen more posts. In the model of 50,000 peers, ten times the load runs 1.62 s ahead of the budget where it ran 1.57, and thirty times 2.87 s as before.
A user with more recent posts than that is still held to the channel's habit.

**Test.** `TestALightPostThatFollowsAnotherPaysNoFloodsDebt`, `TestAPressureThatHoldsAFlooderToTheHabitLeavesOthersRoom`, `TestAFloodThatIsSpreadTooThinToShowShutsNoNeighbourOut`, and `TestOneUsersFloodOfManyChannelsGetsNobodyElseRefused` in `test/sim/sendsim`. All failed first.
