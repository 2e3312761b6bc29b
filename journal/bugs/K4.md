# A sender's posts were saved out of order across its restart

**State:** fixed

It was a documented exception, which model-run testers then showed in [Go](record-K4-order-across-restart.md) and [TypeScript](phones-K4-order-across-restart.md). A post is held up on its way, its process is killed, the next run posts, and the first arrives: history has `0 2 1`.

**Cause.** An attempt can be saved for 3 s, or 15 s from TypeScript. What kept later sends behind it was in the sender's memory, and died with it.

**Fix.** Each attempt names its run, that run's age, and the group time at which it was made. Once a channel has a send from one of a user's runs, the leader turns away what the user's other runs attempted before that one began. It goes by the user, so it also holds for a client with no storage and a new key. Followers learn the runs from the log. A seat that has restarted or taken a snapshot turns away all attempts from before what it knows. Only the leader judges, so mixed releases still apply a log alike.

Holding a new run's first sends until the old attempts have lapsed would have broken the 5 s. Letting only the user's newest sender save would have starved a far device.

**Cost.** A second device that lives repeats the attempts that it had under way when the other began: one round trip. An attempt has about 20 more bytes.

**The first version** dated a run by the home's time alone. Senders go by the network's, so at a home with slow clocks the old attempt still looked new. A run is dated by the later of the two.

**What that left.** The old attempt passes only if its sender's time was ahead of both the home's and the next run's, by more than the restart took, and the leader has not seen that in the last minute. Senders, bridges and leaders of release 0.3.0 do not take part.

**A second fix was tried and undone** (fa80687a). Each attempt named the latest time that its sender had had from the home, and passed only if that was not from before another run's beginning. That needs no sender's clock.
But a new run has heard no time, so its first attempt was turned away, and a model-run tester showed that the repeat uploads the payload again. After a plain restart, 120 KB at 140 kbit/s ended unknown, where it had been saved in 7.2 s.
That is worse than the bug, which takes a wrong clock. The fix also missed a leader that had restarted, and a run that had been sending for over 30 s before its first post to the channel.
Fetching the home's time with a small attempt before a large one is untried.

**A third fix** needs no change of the senders. An attempt that arrives before its own date shows the leader how far that run is ahead. For a minute, the leader dates the run's later attempts by that arrival
and by how far the sender's clocks have gone since (`admit/fastboots.go`). So it turns away only what it would with right clocks, and no first attempt is uploaded twice.
A leap of the home's own time would make a live run's repeats look old, so a sighting ends 3 s after it has turned an attempt away.

For a run that the leader has not seen, no rule of the leader's alone can work. An attempt dated 900 that arrives at 1,000 may be a live device's first, or a dead run's from 400 by a clock that was 500 ahead. Only asking the sender again tells them apart, and that was the second fix.

**The fourth fix** takes the sender's estimate out of the decision. An attempt echoes the last time that its link's bridge has told, plus what the sender's steady clock has counted since (`told_ms`). That proves that the sender was running then, however long the attempt is held up afterwards.
The bridge adds the home's offset from network time, and takes the least offset of the last minute or two, in case either time has been set. The leader turns the attempt away if that (`alive_ms`) is before another run's beginning by the home's own time.

That is the second fix's proof, but a new run has it from its `Welcome`, so a plain restart costs no round trip and no second upload. A sender that is turned away gives the time in that answer with its repeat, so it passes at once.
It also closes the second fix's two holes. A restarted leader compares `alive_ms` with the time from which it knows the runs. And an attempt whose proof is over 30 s old is turned away, since a run of that age is not noted.
The leader now keeps the last two runs by the home's time as well. By the senders' times alone, two runs whose clocks were ahead hid a third.

**Passed over.** Fetching the home's time before every first attempt adds a round trip to each run's first send to each shard. Dating by the link's age needs no beats, but two steady clocks drift by seconds in a day.

**Its cost.** An attempt has up to 16 more bytes. One that comes through a bridge which has no word from the home is turned away once. Clients and bridges of 0.8.4 and before give no proof, so the third fix stays for them.

**Tests.** "nor is it if its run's time was ahead of the home's", in `keys.test.ts`, runs on real bridges, and gave `1 3 2` without the fix. The others are `TestAClockThatWasAheadLetsNoDeadRunsAttemptPass`, `TestRunsWhoseClocksWereAheadDoNotHideALaterOne`,
`TestADeadRunsAttemptDoesNotPassARunThatIsTooOldToBeKnown`, `TestAnAttemptIsDatedNoLaterThanItsHomesTimeWhenItWasMade`, `TestAnEarlierRunsAttemptIsNotSavedBehindTheNextRunsSend` and `TestEveryLeaderTurnsAwayAnEarlierRunsAttempt`.
