# A watcher that was away during a force kept an ID that no longer existed

**State:** fixed

**Found** by a model-run tester. A force gave the last post a new ID, and a returning watcher got no new head.

**Cause.** It named its head only by its stamp, which a force can keep.

**Fix.** Both clients also send the head's epoch, which bridges compare. It costs two bytes a channel in a forced shard.

**Test.** `TestANewLinkIsToldTheHeadsEpoch`.
