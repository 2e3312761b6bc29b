# A force saved a deletion for every value that had ever been replaced

> **Partly replaced.** [State was redone](../state-on-main.md), so what this says of the values' tombstones, and its figures for disk, no longer hold.

**State:** fixed

**Found** by a model-run tester, who timed forces after many overwrites of read markers. With 50,000 the shard took no post for 17 s, and with 150,000 for 39 s. The first guess was a backlog of merges, but idle bridges were as slow.

**Cause.** The survivor's check takes an erased record without a deletion for a message whose deletion the copy has missed. A replaced value looks just like that. So each got a tombstone that never expires, a deletion in the log and another tombstone, and the other seats merged all those before they answered.
A later restore then deleted the values that it should have brought back, and left their entries empty.

**Fix.** The check leaves state logs out of that rule. A value that was cleared or erased has a tombstone or an erasure of its own.

**Test.** `TestAForceTakesNoReplacedValueForADeletedOne`.
