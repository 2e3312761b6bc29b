# A leader that had been paused beside a vacant seat still dated posts early

**State:** fixed

**Found** by a model-run tester, in [the fix for such pauses](clocks-one-clock-sets-time-beside-vacant-seat.md). While a peer posted, a pause of 20 s left posts 3 s early for 10 s.
They were 17 to 20 s early after a second pause, or if the other seat had restarted. Queries for their times missed them.

**Cause.** The leader made up only as much as the other seat's trusted time was ahead, and its own first envelopes set that time back. A seat that had restarted had no such time.
The other bridges' clocks from a poll before the pause had stood still with the leader's, and so vouched for its wrong time. It went on dating posts while it doubted the right one.

**Fix.** The pause is measured by the other seat's wall clock, and a leap of that clock starts a new poll. While only two seats are in touch and their clocks differ,
the leader dates nothing and confirms no read until that poll has an answer, or while the median is ahead of its trusted time.
Looking only for a single leap failed, since the envelopes that had waited out the pause each showed 0.1 s of it. With only two bridges running, the leader's time still stands.

**Test.** `TestNoPauseOfALeaderBesideAVacantSeatMisdatesAMessage`, seen failing.

**Cost.** If the other seat restarted during the pause, the shard stalls for 12 s more. Beside a vacant seat, a forward step of the follower's clock stalls it for up to 2 s if no other bridge answers.
