# `reconcile` dropped one side's change of address, and unseated a bridge for its name

**State:** fixed

A model-run tester of the operator's tools saw both by reading, and tests then showed them. The joined map listed bridges as the first side did, without a word. If the sides had given one name to two keys, a shard that ran on the second was given to other seats.

Layouts are chosen first, and their bridges listed by key. A second seated bridge of one name gets a longer name, which costs it a restart. Where addresses differ, the one at which the bridge answers holds, and the command says so.

The test of addresses found one more: bridges that started with two maps of the same version never noticed, since a greeting compares only versions. A bridge sends its map to every bridge that links to it, which answers a new rival with its own.

That tester's third lead stays: `reconcile` says that the map has not forked if only a retired bridge holds the rival. No current map has that bridge's address, nothing trusts it, and any peer that takes its map shows it to the others.

Tests: `TestAMergeUnseatsNoBridgeForItsName`, `TestReconcileKeepsTheAddressAtWhichABridgeAnswers`.

**Since then.** In place of `TestReconcileKeepsTheAddressAtWhichABridgeAnswers` there is now `TestALaterChangeDoesNotUndoAnAddressThatItsFolderMissed`.
`TestAMergeUnseatsNoBridgeForItsName` went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
