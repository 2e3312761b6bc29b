# On a slow link a Go peer's catch-up never yields a message

**State:** open

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** A page has a fixed 8 s. At 128 kbit/s it takes longer, so it is cancelled and asked for again without end.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run delivery-slow-link-catch-up-never-ends`, which is expected to fail.
