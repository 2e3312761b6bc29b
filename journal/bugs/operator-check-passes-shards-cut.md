# `network check` passed while no message could cross between two shards

**State:** fixed

A model-run tester of the operator's tools found it. A bridge named only unreachable bridges with which it shared a shard, and the check read neither feeds nor readiness.

An inspected bridge now pings every other over its trunk, and names those that do not answer. A stale feed from a running shard is a fault, and so is a bridge that is not ready. A seat does not move to a bridge
that is cut off from the two that stay.

An inspection takes up to 1.7 s longer while a bridge is silent. `check` tries for 3 s by default, since a bridge that has just started is not yet dialled.
Tests: `TestTheCheckFailsWhileBridgesThatShareNoShardAreCutApart` and `TestABridgeWithoutSeatsIsCheckedLikeAnyOther`.
