# After `Close`, a Go subscription's `Positions` and `Cursors` were empty

**State:** fixed

**Found** by reading, by a model-run tester of the readers, and repeated in the test. A program that closed its subscription and then stored its places stored none, and began anew at its next start, with a silent gap.

**Cause.** `Close` removed each lane as `Remove` does.

**Fix.** It keeps them, marked as removed. A copy of the places would not do, since the reader can still be yielding an event.

**Cost.** None. **Test.** `TestAClosedSubscriptionKeepsItsPlaces`, which failed first.
