# An old list brought back a dial range that a colleague had dropped

**State:** fixed

**Found** by a model-run tester of [the folder's lists](lead-status-disarms-old-folder-guard.md). A colleague listed a range, the operator ran `status`, and the colleague dropped the range. The operator's list then brought it back without `--yes`, which 0.8.3 had asked for.

**Cause.** The guard went only by the lists that the folder had been given, which never had the range.

**Fix.** It also counts a range that the folder's map had when the command began.

That left, as in 0.8.3, a range whose drop the folder had already learnt, or which it had never seen. So the map now [remembers its ranges](../past-ranges.md), and `network set` wants `--yes` for any dropped one, as it does for an issuer.

**Cost.** About 150 bytes of map for each change that involves a new range. An operator who brings back a range that they dropped themselves needs `--yes` too.
A range that only commands of 0.8.4 or earlier have listed and dropped has left no record.

**Tests.** `TestAnOldListDoesNotBringBackARangeThatItsFolderHadLearnt`, which failed first both times, and `TestAMapRemembersEachRangeThatItHasDropped`.
