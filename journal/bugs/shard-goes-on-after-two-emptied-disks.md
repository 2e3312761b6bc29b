# A shard went on after two of its disks were emptied

**State:** fixed, in the test. Nothing was lost.

**Found** when `TestARunWithTwoDisksLostEndsAndSaysWhy` failed 1 of 16 runs on two cores. The lab's kill was then changed on a guess, and a model-run tester asked for proof.

**Cause.** The lab killed one bridge, waited for its end, and then killed the next. In between, the two that were left could vacate the first one's seat.
From then on every saved message is on both of them, so [either may come back empty](../../docs/seats.md). The shard was right to go on.

**Proof.** The old kill was put back, with a pause between its victims, and the leader noted each vacating that it proposed. There were four runs for each pause.

| pause | proposed | the shard went on |
| --- | --- | --- |
| none | 3 | 0 |
| 5 ms | 4 | 3 |
| 20, 100 and 400 ms | 12 | 12 |

No shard went on without that proposal. In all 15 runs that went on, all 20 posts were saved, and the lab's check of deliveries and histories found nothing lost, repeated or wrong. The first failure's own record was not at hand.

**Fix.** The guess was right, but it only sent the signals that stop the victims, and threads can run on after those. The lab now waits until all have stopped, and then kills them.

**Cost.** None. The test's assertions are the same.
