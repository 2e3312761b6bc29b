# On a busy bridge, a read's denial could come ahead of the rejection that explains it

**State:** fixed

**Found** by a model-run tester who read the code. A test of the hub then showed the wrong order. It has not been seen on a running network.

**Cause.** A turn at the bridge's lock that sends over 128 frames leaves them with a worker, which queues them later. The answers to reads and tails were written straight to the link.
So they could pass a `Rejected` or a map. A Go peer that is denied a read before it hears of the rejection ends the read, where it would have asked its backend for a new grant.

**Fix.** A denial first has the link's worker queue all that it holds.

**Cost.** A denial that meets a round waits until that worker's share of the round is queued. It does not wait for the writes.

**Test.** `TestAnAnswerFromOutsideTheLockFollowsWhatAWorkerHasYetToQueue`, which fails without that step.
