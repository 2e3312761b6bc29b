# A bridge with many seats exceeds `--memory`

**State:** open

**Found** by a model-run tester of the store, on the real programs.

**Cause.** Each seat keeps 8 to 16 MiB of log in memory, outside the budget.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run store-logs-outgrow-memory`, which is expected to fail.
