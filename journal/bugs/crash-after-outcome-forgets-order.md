# A Go peer that crashed just after a write's outcome let an older write win

**State:** fixed

**Found** by a developer, in checking the argument of [forgotten-write-repeat-wins](forgotten-write-repeat-wins.md), which had wrongly covered this.

**How it showed.** A write was refused, and a second to its entry was saved. The peer was killed within 10 ms of either outcome, or lost power soon after. In the next run the repeat of the first overwrote the second.

**Cause.** No write waited for the [log of their order](../order-of-writes.md#restarts). So the app could know of an outcome that the folder did not.

**Fix.** A write reports its failure only once its note is synced. A write to an entry whose latest write has failed leaves only once its own note is.

**Cost.** With a folder, those two kinds of write take up to 10 ms and one shared sync longer. A failure waits 0.5 s for a slow disk at most, and then the old gap is open.

**Tests.** `TestTheOrderOfWritesOutlastsACrashJustAfterAnOutcome` and `TestOnlyAWriteThatOvertakesAnUnsavedOneWaitsForItsNote`.
