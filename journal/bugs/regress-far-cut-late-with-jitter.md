# After a route grew longer, cutting one bridge off made deliveries late

**State:** fixed

**Found** by a model-run tester, on the real programs. The round trip rose to between 270 and 290 ms after the bridges had started. When one then lost the other two, the slowest delivery of each cut took 4.8 to 6.1 s.

**Cause.** A bridge took a longer way for a queue, unless 75 counts lay within 10 ms. So idle bridges called themselves congested for minutes, and kept their peers as they would in a crowd.

**Fix.** If a bridge has had room to spare throughout 75 counts, which is 15 s, the quickest of them is the way, however much they differ.

**Cost.** A real queue that stands for 15 s where the bridge's scheduler cannot see it now counts as distance. A cut in the first 15 s after a route has changed still meets the old rule.

**Test.** `TestALongerWayThatWaversIsNoQueueToABridgeWithRoom`, which failed first. In one run of the tester's script, the five cuts' slowest deliveries took 2.5 to 3.7 s.
