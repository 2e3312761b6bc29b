# A peer's own retries for stalled channels use up its user's read limit

**State:** open

**Found** by a model-run tester of the readers, on the real programs.

**Cause.** The bridge charges every channel of every try, although it looks none up.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run readers-stalled-retries-use-read-budget`, which is expected to fail.
