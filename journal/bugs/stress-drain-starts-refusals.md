# Draining one bridge puts an unchanged load over the budget, and sends are refused

**State:** open

**Found** by a model-run tester of load, on the real programs.

**Cause.** The load is estimated as if three seats always fed a third of the peers each.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run stress-drain-starts-refusals`, which is expected to fail.
