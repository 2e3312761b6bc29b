# Draining one bridge puts an unchanged load over the budget, and sends are refused

**State:** fixed

**Found** by a model-run tester of load, on the real programs.

**Cause.** A seat takes its followers for a third of the network, so under 2,000 peers a drain makes the load read up to half as much again.

**Fix.** [The second price](stress-steady-load-refused.md) leaves target load inside the budget with that error. The error ends at the true load of the mean peer.

**Cost.** Such a small network that is already near its budget can still be pressed by a fault.

**Test.** `TestTargetLoadInLonePostsWaitsForRoundsAndIsNoSurge`. The find holds.
