# Beside a vacant seat, one bridge's wrong clock dated all posts and judged grants

**State:** fixed

**Found** by a model-run tester. The leader's virtual machine had been paused for 20 s. An expired grant posted, and queries by time missed posts.

**Cause.** When the seats' clocks differed, nobody vouched for a time, and the leader went on by its own monotonic clock without asking the other bridges.

**Fix.** The leader also polls the other bridges during such a dispute, and takes the median if a second clock agrees with it.
That alone was not enough: the right time was doubted for 10 s like any step, and the expired grant still posted. So a seat that sees both of another's clocks leap ahead counts that as a sleep of its own, which is made up as soon as a time is vouched for.
With only two bridges running there is no third clock, which needed [another fix](clocks-paused-leader-still-misdates.md).

**Test.** `TestTheOtherBridgesSettleADisputeBetweenTwoSeats` and `TestALeaderWhoseMachinePausedBesideAVacantSeatTakesNoTimeBack`, both seen failing.

**Cost.** A poll every 10 s during a dispute. After such a pause, the leader dates nothing for up to 2 s.
