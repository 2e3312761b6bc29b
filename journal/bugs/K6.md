# After a rollback, a reader that resumed after another shard's ID got no `reset`

**State:** fixed, but for a rollback that no bridge can tell from a power cut, which is a limit

It was a documented exception, and a model-run tester of the readers reproduced it (`readers-K6-no-reset-after-rollback`). The same held after a force or a restore.

**Cause.** A home took an ID of another shard for a mere time.

**Fix.** After a force, the home knows the time that it cut off, and resets a reader after any message's ID of that time. After a rollback it knows only a gap between terms.
So the reader's bridge [first hears the ID's own home](typescript-K6-history-after-other-homes-id.md). If that has lost the ID, it asks the other homes about it as one of their own.

**Cost.** One more round trip after a rollback. A channel that lost nothing can then get a `reset` that drops nothing, as it can after a force.

**Marks.** Hosts that go back now [stall their shard](../marks.md) until it is forced, so these readers get the force's `reset`.

**The limit.** If no bridge that answers has a later mark ([K5](K5.md)), a rollback is a power cut to every node, and a gap is what any election leaves. Resetting at every gap would give false resets on sound networks, which
`TestNoIDIsTakenForALostOneAfterElectionsAndAPowerCut` forbids. So a reader after a time, or after an ID that its own home still has, gets no `reset` after a rollback that is not followed by a force. A time names no message, so it gets none after a force either.

**When the clocks went back too.** Once they have passed a lost ID again, it lies in no gap and looks like another channel's. That had been listed as a limit, but the home can tell: none of its channels has the ID.
It now searches them (`internal/home/store/idsearch.go`), and resets the reader to the channel's start if none has. It tries the request's own channels first, and remembers the IDs that it has found, so most requests need no search.
A search that reads a record of every channel took 0.4 ms for 100 channels and 31 ms for 10,000, on a disk in memory.

Any reader can make up IDs, so a request's searches have an allowance of 10,000 records or 200,000 channels (39 ms). A record is read only in channels that have reached the ID's number and have had a post since its time, or a force.
At first an ID was trusted once the allowance was spent, which left the bug in larger shards. Now one search at a time in each bridge goes on to its end. Any other that outruns its allowance leaves that channel unavailable, and the client asks again.
An index of all stamps would need no search, at one more key for each message, which every post would pay for. That was not built.

**Tests.** `TestALostIDIsNeverTrustedInAShardOfManyChannels`, `TestAnIDThatNoChannelHasIsResetThoughTheClocksHavePassedItAgain`, `TestARollbackResetsEveryChannelOfAReaderAfterOneShardsID`, `TestAResetKeepsWhatAQuietChannelHasFromEarlierEpochs`.
`TestThreeHostsThatGoBackWholeStallUntilTheyAreForced` has the marks, and `TestAPlaceThatNamesNoLostMessageOfTheShardIsNotReset` the limit.

**A second reader,** a model, agreed for a time, and for an ID that its home still has.

**Beside a silent shard.** A reader after another shard's ID also got no `reset` while that shard gave no answer. If the ID lies in a gap of the channel's home, the bridge now answers `unavailable` until the ID's own home has spoken.
The cost is that a stalled shard holds up such readers of a sound one. That takes an election or a start of the sound shard, with nothing stamped between that and the ID's time.
`TestAReadWaitsForTheSilentHomeThatAloneCanTellWhetherItsIDWasLost` fails without that.
