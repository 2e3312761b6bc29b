# A Go watch was denied a channel that the backend went on granting

**State:** fixed

**Found** by a model-run tester. With a backend 45 s behind a revocation in one channel, the watch ended after 30 s. A subscription waited.

**Cause.** The watch counted every denial toward the 30 s that a failing backend gets.

**Fix.** A denial does not count while the backend's dates are moving toward the revocation's.

**Cost.** None.

**Test.** `TestAWatchWaitsForABackendWhoseClockIsBehindARevocation`, which failed first.
