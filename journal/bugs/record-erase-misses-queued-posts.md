# In an overloaded shard, `erase` succeeded and left some of the user's posts

**State:** fixed

**Found** by a model-run tester who checked the clients' record against the promises. Five users flood a shard, and the operator revokes one and erases it at once. 3 to 26 posts kept their text.

**Cause.** A grant is checked when a send reaches the leader. The send can then wait a second in the queue, and more in the log. `erase` looked only through what was committed.

**Fix.** An erasure first puts a fence in the leader's line of attempts, and waits until all before it have their answers. If the leader changes meanwhile, the confirmation that follows covers whatever the new one has saved.
A first form waited only for that user's attempts. It went by the user's account, which a crowd can push out of memory.

**Cost.** `erase` begins later by the wait in the shard's queue. A leader of an earlier release does not wait.

**Test.** `TestEraseReachesThePostsThatTheLeaderHasTakenAndNotYetSaved`, which failed first, and `TestAFenceWaitsForEarlierAttemptsAndNoOthers`.
