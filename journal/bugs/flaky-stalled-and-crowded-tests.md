# Tests that a stall or their own neighbours could fail

**State:** partly fixed

**Found** by [model-run soaks](../steady-ci.md), on cores that had several times as much work as they could do. None has failed in CI since its lanes. The product has not changed.

| test | cause | what changed |
| --- | --- | --- |
| `TestASendIsAnsweredInTimeWhileThePeersLockIsHeld` | The backstop sets its second timer when its first has run, but the test slept 13 s in one piece. With the process stopped for 1.5 s near the first timer, it failed 13 runs of 18. | It sleeps the same 13 s in three steps, which a stall delays as it does the backstop. It then passed 18 of 18, and 200 runs without a stop. A backstop that takes 13.1 s still fails it. |
| Five tests of `cmd/shardline-lab`, under the race detector | Deliveries took over 5 s while the bridges were short of processors. Nine networks ran at once, beside other soaks. | The package runs one network for every four processors. With two at once in place of nine, most tests took a third less time or better, and the package took 122 s in place of 112. |
| `TestThePromisesHoldThroughTheQuickScenario` | Its median delivery took 1.6 s, and the slowest 6.6, beside the same soaks. It already runs alone in its package, and in CI on processors of its own. | Nothing. It passed two runs of two on six crowded cores. |
| "a client subscribes to 2,000 channels" and "a new client resumes from the stored cursor" | They are bound by the client's one thread. A profile shows about 10 s of processor time in each, and no wait. Sending takes most of it, with no one costly step. A quarter of the first goes to looking over all subscriptions at each tick. | Nothing. They would fail again on a machine seven times slower than CI's. |

**Cost.** About 10 s for the lab's package.

No test is expected to fail for this entry. What is left shows only on a machine that is short of processor time.
