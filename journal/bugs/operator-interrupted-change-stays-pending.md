# An interrupted change of the map stayed pending unseen, and `rebalance` then reported success

**State:** fixed

A model-run tester of the operator's tools found it. A map is stored before it is handed out, and every command took the folder's map for the network's. The next change published the pending move with no guard.

A survey now works out the map in force: the bridges', if most answer and none has the folder's. `check` and `status` judge by that, and name the remedy. Changes are refused meanwhile.
`publish` and `force` put the pending moves to the same test as new ones, and `publish` waits for them. `reconcile --yes` drops the change. `rebalance` first waits for seats that are still moving.

With most bridges down a pending map cannot be told from one that they hold, and `add` and `force` go on. Test: `TestAChangeThatReachedNoBridgeIsFinishedOrDroppedOnlyOnPurpose`.

**Since then.** That test went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
