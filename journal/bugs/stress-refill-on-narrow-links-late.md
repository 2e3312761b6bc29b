# A refill over narrow links makes some subscribers 10 to 14 s late

**State:** open

**Found** by a model-run tester of load, on the real programs.

**Cause.** Not traced.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run stress-refill-on-narrow-links-late`, which is expected to fail.
