# A bridge whose virtual machine resumed gave new messages to expired grants

**State:** fixed

**Found** by a model-run tester. After a pause of 12 s, history, streams and tails returned a message that was posted 4 s after the grant's end.

**Cause.** The bridge's network time had stood still, and caught up only once most homes had been heard. Their messages came sooner.

**Fix.** A run, summary, range, tail or word that is dated over a second past the expected time starts a recount of all homes' times (`feed/networktime.go`). Nothing so dated reaches a peer until that ends.
A home that is silent for a second after the first answer loses its vote. If the others show that only the one home is ahead, its lead is accepted and no grant ends.
For the moment until the first such date arrives, an expired grant can still read what was posted before its end.

**Not chosen.** To judge an answer by its own date would lock everybody out of a shard whose stamps are ahead, which can last for days.

**Cost.** After such a leap, reads are retried after 0.3 s, and pushes wait for the recount: two round trips and up to 0.1 s, or a second more if a home is down. If a home leaps while no other answers, [the bridges' clocks decide](clocks-one-shard-ahead-beside-one-down.md).

**Tests.** `TestAResumedBridgeHandsOnNothingNewUntilItKnowsTheTime` and `TestOneHomeThatLeapsEndsNoGrantAndIsStillRead`.
