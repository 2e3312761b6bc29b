# After a force, a message can appear before a `complete_until`, and a reader by time misses it

**State:** open

**Found** by a model-run tester who checked the clients' record against the promises. A leader is cut off and logs a post, which ends unknown. The other two answer a query, and are then lost. The shard is forced from the old leader.

**Cause.** The survivor replays the end of its log under the old times. A cursor or an ID gets a `reset`, but a time says nothing of what its reader has seen.

**Why it stays.** The survivor's disk is the same whether or not the others committed that post. If they did, the reader has it, and the right answer is nothing. If not, it is the post. So no answer to a bare time is right in both cases. I worked through three ways, and built none:

- Giving the log's end new times would repeat messages to such readers, and move acknowledged ones by as much as a backup's age. It would also move an erased user's post past the time through which `erase` is repeated.
- Dropping what a former leader did not see committed would lose messages that the others had acknowledged.
- A `reset` for every time within a force's gap would put messages outside their range into ordinary queries, for good.

A reader that polls with `after` and a message's ID is safe.

**Test.** `test/known/run record-force-breaks-complete-until`, which is expected to fail.
