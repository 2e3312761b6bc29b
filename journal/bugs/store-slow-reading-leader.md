# A leader whose disk reads slowly keeps the lead, and its shard acknowledges nothing

**State:** open

**Found** by a model-run tester of the store, on the real programs.

**Cause.** Fitness times the log's writes, and not applying, from which the acks come.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run store-slow-reading-leader`, which is expected to fail.
