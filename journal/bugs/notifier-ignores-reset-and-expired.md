# The notifier example ignored `reset` and `expired`

**State:** fixed

**Found** by a model-run tester. After a force its queue had a mention twice, and after retention not at all, with no word of why.

**Cause.** It never looked at an event's kind.

**Fix.** The queue has a line for each, with the shard and the ID. That costs nothing.

**Test.** `TestTheQueueTellsOfEveryGap`. It calls a new function, so only the tester's script was seen to fail first.
