# A user's short-lived clients kept that user's far or slow device from ever posting

**State:** fixed

**Found** by a model-run tester of the fix of [K4](K4.md), which had caused it. Beside a job every 250 ms, a device 300 ms away got no post saved for 30 s.

**Cause.** The leader turns away an attempt from before the user's newest run, since it cannot tell a live sender from a dead one. The repeat is a round trip old when it arrives, and by then another run had begun.

**Fix.** After it turns an attempt away, the leader holds back the runs that begin later, until the repeat has come or has had twice the first attempt's travel time and a second. Letting a repeat pass as proof of life would have been simpler, but its sender can die just after it.

**Cost.** A run that begins just after a dead run's attempt was turned away can wait that long. A dead run's successor never does.

**Test.** `TestShortRunsDoNotStarveTheirUsersSlowDevice` and `TestADeadRunsAttemptHoldsUpNoSuccessorAndLaterRunsOnlyForAWhile`.
