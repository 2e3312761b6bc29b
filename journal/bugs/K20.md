# A lab test once hung after two of three bridges were killed and restarted

**State:** fixed

**Found** by one run of `TestThreeMachinesPlayOneTrace` under the race detector, at 91b5d49. Its closing sends were never saved.

**Cause.** The lab, and not the product. The trace kills the leader and starts it again on an *empty* disk. Each of the three machines looked the leader up for itself, they disagreed, and two bridges lost their disks.
Such a shard must wait for an operator. [The lab's journal](../lab.md) had this, but the list of bugs kept the first guess, that both disks were kept. So a model-run tester looked for that in 64 kills, and found nothing.

**Fix.** Since 9ab492e one machine decides whom a fault hits, and a stalled run says what its bridges wait for.

**Tests.** `TestThreeMachinesPlayOneTrace` fails if the kill hits more than one bridge. `TestARunWithTwoDisksLostEndsAndSaysWhy` reproduces the stall, and `TestANewShardOutlivesTwoBridgesThatKeepTheirDisks` is its control.
All three passed 3 of 3 runs under the race detector at 525fc0c.
