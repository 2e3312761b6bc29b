# One user who floods many channels gets light users refused (K24)

**State:** fixed

**Found** by a model-run tester of the clients' records, on the real programs.

**Cause.** A flood had spent each channel's allowance, and only the post just after the flooder's was spared that debt.

**Fix.** A flooder's posts have an allowance of their own, which counts everyone's. The others are measured only against each other, afresh from when the flooder shows.

**Cost.** A channel can take one more burst in a flood. Before the flooder shows, which takes 256 posts in a shard, its neighbours can still be refused.

**Test.** `TestALightPostThatFollowsAnotherPaysNoFloodsDebt`, which failed first. The find holds.
