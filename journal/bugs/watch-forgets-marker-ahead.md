# A watch gave no `reset` for a lost marker that had been ahead of its head

**State:** fixed

**Found** by a model-run tester, in TypeScript. Go had the same mistake. A force lost the marked post before the next heartbeat, and the post that took its `seq` counted as read.

**Cause.** Once the home had confirmed a marker, the watch forgot it and let the head stand in, even a head behind it.

**Fix.** A confirmed marker that is ahead of the head is kept. That costs nothing.

**Tests.** `TestAMarkerThatWasConfirmedAheadOfItsHeadIsResetOnceItIsLost`, and its twin in `trail.test.ts`. Both failed first.
