# Two copies of the operator's folder could fork the map while most bridges were down

**State:** fixed

It was known from [the work on forks](../map-forks.md). With the bridges stopped, `network add` in each of two copies signed two maps, of which neither followed the other. The map then took no change until the operator reconciled it.

**Cause.** A map was one document, so every change also restated all that it had not changed. This entry once said that no fix keeps the product whole, since a command that reaches no majority must either refuse or risk a fork.
That holds only for a map that must have one line of descent.

**Fix.** The map is a set of [signed facts that merge](../map-facts.md). Both additions take effect. `reconcile` has gone, and with it the place where forks [kept expiring](tools-fork-keeps-expiring.md),
[trusted a dropped key](tools-reconcile-trusts-dropped-issuer.md), [stalled a shard](tools-reconcile-stalls-running-shard.md), [undid moves](tools-reconcile-undoes-finished-moves.md) and [dropped bridges](tools-reconcile-drops-bridges.md).

**A limit.** A force cannot tell a dead bridge from one that is cut off, and must work without it. So two sides can each force one shard.
The shard stops when they meet, with every copy intact, and a third force chooses one history. The other side's posts are then [saved again](operator-N2-cut-off-bridges-ack-lost-posts.md).

**Test.** `TestTwoCopiesOfTheFolderBothAddBridgesWhileAllAreDown`. It replaces one that was expected to fail.
