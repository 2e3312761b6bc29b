# A kill while the bridges are short of packets collapses the shard

**State:** partly fixed

**Found** in a load run, with 4,500 peers on three bridges at 70 to 88% of their packets: no quorum, and 40 s behind until the limit was lifted.

**Cause.** The failover overfills the survivors' queues, the link between them loses packets, and repeats of sends keep the queues full. [Strain](../strain.md) has what was tried.

In the simulator the attempts that reach the bridges rise from 46 a second to 260, and the queue goes on growing after the killed bridge is back.

**Fix.** Senders [repeat less](K26.md). Of the 40 seeds below, 5 then still broke a promise, where 10 had, and the worst took 30 s.
With [the scheduler](../scheduler.md) and [more patient peers](../slow-is-not-dead.md), none of the first 30 is late, and the rig's failover takes 3.1 to 4.2 s, where it took 26.

**What is left.** On two of those 30 seeds, 3 and 16 sends were refused or ended unknown.
In 0.8.3, one of the seeds 33 to 87 broke a promise: 126 sends were refused or ended unknown, and a delivery took 10.2 s. `TestKnownShortages/K22` plays it, and is expected to fail.

**Why repeating less was not enough,** from seed 10. The survivor that leads both shards has a queue of 250 to 400 ms. That is enough for most sends to get a hedge and a "held", so each costs it over twice the frames, and the queue grows.
A sender posts too seldom to have learnt of the queue from its own answers.

**Tried, and not kept,** on those ten seeds. With no repeat for 5 s, two stayed late, but every silent fault would be late. Holding the first hedge back while the bridge's beats have slack mended no further seed.

**Test.** `TestBridgesThatAreNearlyFullOutliveTheLossOfOne` in `test/sim/seeds`. It plays each seed with the kill (`full-bridge-killed`) and without (`full-bridges`).
Three bridges use 65% of their packets in calm, so two have next to nothing to spare. Runs with 160 peers that broke a promise, before the fix:

| share of packets | without the kill | with it |
| --- | --- | --- |
| 75% | 5 of 12 | 8 of 12 |
| 70% | 2 of 12 | 7 of 12 |
| **65%** | 0 of 40, and 1.1 s at worst | 10 of 40, and 35 s |
| 60% | 0 of 12 | 0 of 12 |

**Wrong guesses.** The test first used 85%, and then 75%. Both collapse with no fault, so they did not show what the kill does.
The seeds that it had at 75% did hold in calm, but only by the choice of seeds, and nothing checked it.
