# With 2,000 peers that get 6 lone posts a second, a quarter of the sends are refused for good

**State:** fixed

**Found** by a model-run tester of load, on the real programs.

**Cause.** The budget priced a lone post as a packet, so four a second filled it.

**Fix.** A load has a second price, by its messages, at which the default budget holds ten posts of 1 KB a second. The lesser of the two counts. Being over by packets alone only makes channels wait for rounds. I first let any load of up to 2.5 budgets pass, and the model of surges failed: ten times the posts come to 2.0 budgets by packets, and seven lone posts to 1.85.

**Cost.** One optional field between bridges. A home of 0.4.0 counts at its old price. Up to about 2.5 budgets of packets are accepted, if they are that few messages. That has not been run on real machines.

**Test.** `TestTargetLoadInLonePostsWaitsForRoundsAndIsNoSurge`, which failed first. The find holds.
