# A running bridge that was replaced never deleted its copy of the messages

**State:** fixed

A model-run tester of the operator's tools found it. One map moved the seats and retired the key, so the bridge exited before it had the two proofs that its copy was spare.

If the old bridge answers, `replace` now moves its seats, records that the new holders have recovered, waits until the bridge reports its copy deleted and purged, and retires the key last.
For a bridge that is dead, or keeps a copy from before a force, the command says to wipe the folder.

Having a retired bridge delete its data at its next start was rejected: that disk may be the last copy by then.

The cost: a running bridge's key stays trusted until the newcomer has recovered, and for up to 5 minutes more. `network remove` retires it as soon as its seats have moved.
Test: `TestARunningBridgeThatIsReplacedHasDeletedItsCopy`.
