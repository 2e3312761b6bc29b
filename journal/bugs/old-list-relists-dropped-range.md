# An old list brought back a dial range that a colleague had dropped

**State:** partly fixed

**Found** by a model-run tester of [the folder's lists](lead-status-disarms-old-folder-guard.md). A colleague listed a range, the operator ran `status`, and the colleague dropped the range. The operator's list then brought it back without `--yes`, which 0.8.3 had asked for.

**Cause.** The guard went only by the lists that the folder had been given, which never had the range.

**Fix.** It also counts a range that the folder's map had when the command began.

**What is left.** As in 0.8.3, such a range passes once the folder has learnt of its drop, since the map does not remember dropped ranges.

**Test.** `TestAnOldListDoesNotBringBackARangeThatItsFolderHadLearnt`, which failed first.
