# After a force, a message could appear before a `complete_until`, and a reader by time missed it

**State:** fixed

**Found** by a model-run tester who checked the clients' record against the promises. A leader is cut off and logs a post, which ends unknown. The other two answer a query, and are then lost. The shard is forced from the old leader.

**Cause.** The survivor replayed the end of its log under the old times. A cursor or an ID gets a `reset`, but a time says nothing of what its reader has seen.

**Fix.** The survivor drops the entries that marks show were never committed. Those of which nobody can tell are saved at the time of the force, which also works on three bridges that have lost all other records.
Those that are known to be committed keep their times. [The online force](../online-force.md#the-end-of-the-survivors-log) has the options.

**A limit.** If no record is left, the survivor's disk is the same whether or not the others committed the post. If they did, a reader by time gets it a second time, with the same `seq` and key, and its old ID no longer names it.
And two seats that a force has unseated go on answering for the old epoch until they hear of it, which no survivor can know.

**Test.** `TestAReaderByTimeGetsAPostThatOnlyAForceHasSaved`, which fails without the fix.
