# Retiring a bridge that had returned after a force lost the posts that it was handing in

**State:** fixed

**Found** by a model-run tester. Two cut-off bridges acknowledged 6,400 posts after a force. Once they were back, `network check` passed and `status` showed them as ready. `network remove` then retired both without a warning, and 6,305 posts were lost. `network replace` lost 1,409 of 1,600.

**Cause.** Posts are [handed in](operator-N2-cut-off-bridges-ack-lost-posts.md) one commit at a time, and only the bridge's log said when that was over. A retired key never returns.

**Fix.** A bridge's status names the epochs to which it has handed everything in. No change retires a running bridge that a force has named, that has an older copy, and that does not say so. `network replace` first waits for it.

**Cost.** To give such posts up, the operator must stop the bridge first. That also goes for a bridge of 0.8.1, which hands nothing in until it is upgraded. The commands of 0.8.1 make no such check.

**Tests.** `TestABridgeIsNotRetiredWhileItHasPostsToHandIn` and `TestARunningBridgeIsRemovedOnlyOnceItHasHandedItsPostsIn`.

**Since then.** In place of `TestABridgeIsNotRetiredWhileItHasPostsToHandIn` there is now `TestABridgeIsNotRetiredWhileItMayHaveStrandedPosts`.
In place of `TestARunningBridgeIsRemovedOnlyOnceItHasHandedItsPostsIn` there is now `TestStrandedPostsAreShownEverywhereAndKeepTheirBridgesInTheMap`.
