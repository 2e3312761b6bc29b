# `backup --follow` let you leave out a half-copied shard

**State:** fixed

**Found** by a model-run tester. No deletion reached its text afterwards.

**Cause.** The check looked for the shard's Raft state, which the first copy writes last.

**Fix.** It also looks for records.

**Test.** `TestAnUnfinishedFirstCopyCountsAsHeld` covers the store's answer. Only the tester's script covers the command.

**Cost.** None.
