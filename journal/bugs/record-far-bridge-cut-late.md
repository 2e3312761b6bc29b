# Over 280 ms round trips, a bridge that is cut off from the others makes delivery take 5 to 8 s

**State:** open

**Found** by a model-run tester of the clients' records, on the real programs.

**Cause.** By reading, a long path passes for a queue, so peers wait 2.5 s longer before they leave.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run record-far-bridge-cut-late`, which is expected to fail.
