# A force during an upgrade brought erased and expired posts back

**State:** fixed

**Found** by a model-run tester, before the [senders' repeats](stranded-posts-return-out-of-order.md) were released. The commands of 0.8.3 forced a shard whose bridges ran 0.8.2, and missed two holders.
A peer's next send saved again a post that `shardline erase` had covered, and in another run one that had expired.

**Cause.** A bridge of 0.8.2 drops `Send.former_id`, so the leader takes the repeat for a new post.

**Fix.** A bridge's status says that it judges repeats. If one that answers a force does not say so, the force's fact names no epochs, and senders repeat nothing.

**Cost.** After such a force, posts return only when their bridges hand them in, as in 0.8.2.

**What that left open.** A bridge of 0.8.2 that was silent at the force can still pass a repeat on without its ID. That follows from the code, and has not been shown.
A downgrade does not lead there by itself, since 0.8.2 refuses a later release's data folder.

**An attempt that was not kept.** The Go client marked its repeats with feature level 1, which older bridges refuse. But 0.8.3 has the same level as 0.8.2.
With seats of 0.8.3, the stranded post did not return, and the next send ended unknown after 13 s. Without the mark, both were saved within 2 s. Nothing that a bridge tells a client sets the two releases apart.

**The last fix.** Senders [no longer repeat](../first-id.md) acknowledged posts, and the code above is gone. A force no longer names epochs to repeat, so clients of 0.8.3 and 0.8.4 repeat nothing after it either, whichever bridge they use. If an earlier force's fact still makes one repeat, a leader answers `INVALID` unless the shard has the post.

**Tests.** `TestAnOlderClientsRepeatOfAnAcknowledgedPostSavesNothing` and `TestAForceMakesASenderRepeatNoAcknowledgedPost`.
