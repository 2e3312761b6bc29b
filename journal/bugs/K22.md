# A kill while the bridges are short of packets collapses the shard

**State:** open

**Found** in a load run, with 4,500 peers on three bridges at 70 to 88% of their packets: no quorum, and 40 s behind until the limit was lifted.

**Cause.** The failover overfills the survivors' queues, the link between them loses packets, and repeats of sends keep the queues full. [Strain](../strain.md) has what was tried.

**Test,** expected to fail: `TestKnownLateness/K22` in `test/sim`. It plays each seed with the kill (`full-bridge-killed`) and without (`full-bridges`), and the latter must hold.
Three bridges use 65% of their packets in calm, so two have next to nothing to spare. Runs with 160 peers that broke a promise:

| share of packets | without the kill | with it |
| --- | --- | --- |
| 75% | 5 of 12 | 8 of 12 |
| 70% | 2 of 12 | 7 of 12 |
| **65%** | 0 of 40, and 1.1 s at worst | 10 of 40, and 35 s |
| 60% | 0 of 12 | 0 of 12 |

**Wrong guesses.** The test first used 85%, and then 75%. Both collapse with no fault, so they did not show what the kill does.
The seeds that it had at 75% did hold in calm, but only by the choice of seeds, and nothing checked it.
