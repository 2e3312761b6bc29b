# A force during an upgrade brought erased and expired posts back

**State:** partly fixed

**Found** by a model-run tester, before the [senders' repeats](stranded-posts-return-out-of-order.md) were released. The commands of 0.8.3 forced a shard whose bridges ran 0.8.2, and missed two holders.
A peer's next send saved again a post that `shardline erase` had covered, and in another run one that had expired.

**Cause.** A bridge of 0.8.2 drops `Send.former_id`, so the leader takes the repeat for a new post.

**Fix.** A bridge's status says that it judges repeats. If one that answers a force does not say so, the force's fact names no epochs, and senders repeat nothing.

**Cost.** After such a force, posts return only when their bridges hand them in, as in 0.8.2.

**Still open.** A bridge of 0.8.2 that was silent at the force, or one that is downgraded after it, can still pass a repeat on without its ID. That follows from the code, and was not tried.

**Test.** `TestSendersRepeatNothingWhileABridgeCannotJudgeRepeats`.
