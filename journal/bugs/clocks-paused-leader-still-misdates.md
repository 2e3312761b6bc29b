# A leader that had been paused beside a vacant seat still dated posts early

**State:** fixed

**Found** by a model-run tester, in [the fix for such pauses](clocks-one-clock-sets-time-beside-vacant-seat.md). While a peer posted, a pause of 20 s left posts 3 s early for 10 s.
They were 17 to 20 s early after a second pause, or if the other seat had restarted. Queries for their times missed them.

**Cause.** The leader made up only as much as the other seat's trusted time was ahead, and its own first envelopes set that time back. A seat that had restarted had no such time.
The other bridges' clocks from a poll before the pause had stood still with the leader's, and so vouched for its wrong time. It went on dating posts while it doubted the right one.

**Fix.** The pause is measured by the other seat's wall clock, and a leap of that clock starts a new poll. While only two seats are in touch and their clocks differ,
the leader dates nothing and confirms no read until that poll has an answer, or while the median is ahead of its trusted time.
Looking only for a single leap failed, since the envelopes that had waited out the pause each showed 0.1 s of it.

**Test.** `TestNoPauseOfALeaderBesideAVacantSeatMisdatesAMessage`, seen failing.

**Cost.** If the other seat restarted during the pause, the shard stalls for 12 s more. Beside a vacant seat, a forward step of the follower's clock stalls it for up to 2 s if no other bridge answers.

## With only two bridges running

There is no third clock then, and the leader's time used to stand. On real processes, a pause of 12 s left 40 of 60 posts that much early.

**Fix.** Each envelope says how long its sender has been awake, counting only steps of under a second. A clock that leaps adds nothing to that, and a seat that runs through its partner's pause adds all of it.
So the leader makes up what the other seat was awake for (`replica/pauses.go`).

If the other seat was frozen or restarted meanwhile, nobody saw the time pass, and its clock may as well have leapt. The shard then dates nothing and confirms no read until the two clocks agree or a third bridge answers, and `status` says so.
The seats tell each other of such a tie, since either may lead next.

**What failed.** A pause is noticed only once it shows half a second. Those halves added up, to 1.3 s after three pauses, so the leader now takes the rest from the other seat's trusted time.
Always taking the later clock was not chosen, since group time cannot go back after a wrong leap.

**Cost.** Up to 8 bytes in an envelope. With only two bridges running, a shard also waits for its clocks if one of them restarts with a clock that has moved ahead by over a second, or if the partner of a paused leader runs 0.8.3.

**Tests.** `TestNoPauseOfOneOfTheLastTwoBridgesMisdatesAMessage` and `TestTheLastTwoBridgesWaitIfNeitherSawTheMissingTimePass`, both seen failing. `TestAStepOfOneWallClockStallsNeitherOfTheLastTwoBridges` has the other side.

## Short pauses

A model-run tester found that pauses of under half a second added up: eight of 0.4 s left posts dated 3.2 s early. Each envelope of the leader set the follower's trusted time back, so no single pause showed enough.

**Fix.** The leader compares its monotonic clock with the follower's, and makes up each single step. It waits if the clocks drift apart steadily. [The design](../clock-drift.md) has the options and the cost.

**Tests.** `TestShortPausesOfOneOfTheLastTwoBridgesMisdateNoMessage` has replaced the test that was expected to fail, with more lengths and both seats. It was seen failing, as were
`TestTheLastTwoBridgesWaitWhileTheirClocksDriftApart` and `TestOneMoreBridgeKeepsAShardGoingWhoseTwoClocksDriftApart`.
