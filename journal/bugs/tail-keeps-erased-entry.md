# A tail of state kept an erased user's earlier value

**State:** fixed

**Found** by a model-run tester. A tail had one value and went away. The user replaced it and was erased, and a bridge was refilled. The resumed tail never learned that the entry had gone.

**Cause.** A copy that was made after the erasure has only a hash of the entry's name. It told the tail only the ID of the last value, which the tail had skipped as ended.

**Fix.** That event now has the entry's user, its message and the name's hash. It has none of those if the entry had another value by then, which stays.

A `reset` would have needed no new field, but a tail from the start would have got one for every such entry. Naming each earlier write would have taken a search of the log.

**Cost.** A backend must compare `name_hash` with the hashes of that user's names.

**Test.** `TestATailLearnsWhichEntryAnErasureHasRemovedFromBridgesThatNeverKnewItsName`, which failed first.
