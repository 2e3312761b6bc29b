# One lost disk could undo a change that a vacated bridge had helped to allow

**State:** fixed before any release had it

**Found** by a model-run tester, by reading, and then reproduced on running bridges. Of three bridges, one was vacated and one holder was cut off, and the other holder and the vacated bridge took a new map.
That holder then lost its disk and was started with the old map, while the vacated bridge was down. The two holders ran the shard and admitted users under the old map.

**Cause.** A change needed more than half of the map's seated bridges, vacated or not. A bridge that has lost its disk waits only for the other holders.

**Fix.** A change also needs an answer from two bridges that hold a seat. Without two, every shard is stalled anyway, and `add` and `force` still work.

A bridge could also fail between its answer and the new map: see [N7](N7.md).

**Test.** `TestAVacatedBridgeAndOneHolderAreTooFewForAChange`.
