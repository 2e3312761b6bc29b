# `reconcile` said "the map has not forked" while a retired bridge ran with a rival map

**State:** fixed

**Found** by reading the code, and then shown by the test.

**Cause.** The command asks only the bridges that some known map lists. They learn of a retired bridge's map when it dials them, gets theirs and answers with its own. But they showed theirs only if the versions differed.

**Fix.** A bridge shows its map to every caller that asks for a feed with a key that the map lacks. A retired bridge that is down or reaches none of the others still goes unseen.

**Test.** `TestReconcileSeesAForkThatOnlyARetiredBridgeHolds`.

**Since then.** That test went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
