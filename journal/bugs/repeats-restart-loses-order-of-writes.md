# After a Go or HTTP peer's restart, the repeat of an unsaved write overwrote a later one

**State:** fixed

**Found** by a model-run tester, and [left as a limit](state-retry-of-unsaved-write-wins.md) at first.

**Cause.** The order of writes lived in the peer's memory.

**Fix.** A peer [keeps that order in its folder](../order-of-writes.md#restarts). That entry has the costs and the limits.

We found two more of the kind by reading. `shardline peer` refused a write by itself until it had reached a bridge, so the peer never learnt of that one. Such a write now goes to the peer, and is refused after 12 s in place of 1.5 s. And a write that names the client's own user in `as` has a lane of its own, so it could pass an earlier write to the same entry. It now waits for that one's outcome, and for its lost attempts to lapse, in both clients. In TypeScript that can take 30 s.

A second tester then found three faults of these fixes, which the design entry describes: a kill within a second, or an answer through a bridge of 0.9.0 after a restart, dropped a newer write, and overtaken repeats ended at 3 to 6 a second.

**Tests.** `TestAnAnswerThroughAnOldBridgeOvertakesOnlyThisRunsWrites`, `TestOneOvertakenRepeatSettlesTheOthersBeforeTheSameWrite`, `TestTheOrderOfWritesOutlastsACrashAndDamage`, `TestEverySequenceOfWritesEndsWithTheLatestThatIsSaved` with restarts, `TestAWriteThatFailsBeforeThePeerHasJoinedKeepsItsPlace` and `TestAWriteThatNamesThePeersOwnUserWaitsForAnEarlierOneThatDoesNot`.
