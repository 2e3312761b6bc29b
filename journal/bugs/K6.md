# After a rollback, a reader that resumed after another shard's ID got no `reset`

**State:** fixed, but for a rollback that no bridge can tell from a power cut, which is a limit

It was a documented exception, and a model-run tester of the readers reproduced it (`readers-K6-no-reset-after-rollback`). The same held after a force or a restore.

**Cause.** A home took an ID of another shard for a mere time.

**Fix.** After a force, the home knows the time that it cut off, and resets a reader after any message's ID of that time. After a rollback it knows only a gap between terms.
So the reader's bridge [first hears the ID's own home](typescript-K6-history-after-other-homes-id.md). If that has lost the ID, it asks the other homes about it as one of their own.

**Cost.** One more round trip after a rollback. A channel that lost nothing can then get a `reset` that drops nothing, as it can after a force.

**Marks.** Hosts that go back now [stall their shard](../marks.md) until it is forced, so these readers get the force's `reset`.

**The limit.** If no bridge that answers has a later mark ([K5](K5.md)), a rollback is a power cut to every node, and a gap is what any election leaves. Resetting at every gap would give false resets on sound networks, which
`TestNoIDIsTakenForALostOneAfterElectionsAndAPowerCut` forbids. So these get no `reset` after a rollback that is not followed by a force:

- A reader after a time, or after an ID that its own home still has. A time names no message, so it gets none after a force either.
- A reader after another shard's ID, while that shard gives no answer, or once [a force of that shard can explain the ID's loss](force-hides-rollback-from-other-shards.md).
- A reader after a bare ID, if the clocks went back too and have passed the ID again. It looks just like another channel's ID. Only an index of all stamps could tell, at one more key for each message.

**Tests.** `TestARollbackResetsEveryChannelOfAReaderAfterOneShardsID`, `TestAResetKeepsWhatAQuietChannelHasFromEarlierEpochs`.
`TestThreeHostsThatGoBackWholeStallUntilTheyAreForced` has the marks, and `TestAPlaceThatNamesNoLostMessageOfTheShardIsNotReset` the limit.
