# A restored copy that is ahead of its shard acknowledges posts that it never writes

**State:** open

A model-run tester rolled three hosts back, and restored one from a later backup. Posts were then acknowledged with one copy on disk.

**Cause.** The roll call never compares what the seat has applied with the others' logs.

**Plan, untried for lack of time.** Wait for an operator if the seat has applied past the end of the latest log, its own included, or past the logs of all other holders while these are cleared. Such a seat must still compare heads, or the others never fall into doubt.

**Test.** `TestASeatWithAnotherHistoryTakesNoPart` is expected to fail.
