# `network check` passed with an added bridge cut off from the others, and `replace` retired a sound bridge for it

**State:** fixed

A model-run tester of the tools found it. The check judged only seats, and a move asked only that the newcomer answer the operator.

The fix is that of [operator-check-passes-shards-cut](operator-check-passes-shards-cut.md): a bridge that is not ready or lacks a link fails the check, and a seat moves only to a bridge that has links to the two that stay.

Tests: `TestTheCheckFailsWhileBridgesThatShareNoShardAreCutApart` and `TestABridgeWithoutSeatsIsCheckedLikeAnyOther`.
