# After one restart, the followers of a busy channel never caught up

**State:** fixed

A model-run tester restarted a bridge under 3,000 followers and 500 writes a second. Minutes after the last write they still lacked it, and the shard's other reads failed.

**Cause.** Each follower that a window could not serve cost the home its own pages. Those waited until their bridge had given up, so the home made only pages that nobody wanted.

**Fix.** Followers that catch up share their pages, and the home refuses what it cannot make in time. A feed that is refused asks again, and keeps its followers. [The design](../state-reads-under-load.md) has the measurements and the cost.

**Test.** `TestACrowdThatHasFallenBehindSharesItsPages`, `TestARefusedFeedAsksAgainWithoutSendingItsCrowdToTheHome` and `TestAFloodIsRefusedBeforeItsWorkAndLeavesRoomAndNoTrace`.
