# Two copies of the operator's folder can fork the map while most bridges are down

**State:** partly fixed

It was known from [the work on forks](../map-forks.md). With the bridges stopped, `network add` in each of two copies signs two maps, of which neither follows the other.

No fix keeps the product whole. Two copies share nothing but the bridges. A command that reaches no majority cannot know whether another copy has signed a map, so it must either refuse or risk a fork.
`add` and `force` cannot refuse: they are how a network that has lost two of three bridges comes back. Every other change does refuse.

A fork is not silent. Bridges never change sides, changes are refused, `network check` fails or warns, and `reconcile` joins the sides. The fork itself loses no messages.
A bridge stops a shard that the other side has forced, and `reconcile` leaves the choice between two forced histories to [another force](../online-force.md#forks).
What both sides saved before they met cannot all be kept, since neither can tell a dead side from one that is cut off.

Forks did lose messages until a model-run tester of the operator's tools tried it. A fork [kept expiring](tools-fork-keeps-expiring.md), and trusted a dropped key after [`reconcile`](tools-reconcile-trusts-dropped-issuer.md) or a [restore](tools-restore-from-stale-folder.md).
`reconcile` could also [stall a shard](tools-reconcile-stalls-running-shard.md), [undo moves](tools-reconcile-undoes-finished-moves.md) and [drop bridges](tools-reconcile-drops-bridges.md). Those are fixed, and the fork itself remains.
One related way to publish a change unseen is [closed](operator-interrupted-change-stays-pending.md).

`TestTwoCopiesOfTheFolderDoNotForkTheMapWhileTheBridgesAreDown` shows it, and is expected to fail.
