# A stalled channel that lost its grant got no `denied` until its shard was back

**State:** fixed

**Found** by a model-run tester of the fixes to reading, on the real programs.

**Cause.** Since [one channel asks for each stalled home](readers-stalled-retries-use-read-budget.md), the others got no answer, and so no denial.

**Fix.** A channel that its bridge has denied asks for itself.

**Cost.** None.

**Test.** `TestEveryStalledChannelIsToldWhenItsGrantEnds`, which failed first.
