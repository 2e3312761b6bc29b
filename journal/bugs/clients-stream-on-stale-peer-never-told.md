# A subscription that opened on a stale peer was never told so

**State:** fixed

**Found** by a model-run tester. An HTTP stream had no `status` 20 s into its own shard's stall.

**Cause.** A subscription heard only of changes of the peer's state.

**Fix.** It takes the state at its start, and tells whatever differs from what its reader last had, beginning with `connected`. That covers Go, HTTP and `shardline tail`. A change that is undone before the reader looks no longer gives an event.

**Test.** `TestASubscriptionThatOpensOnAStalePeerIsToldSo`, which failed first.
