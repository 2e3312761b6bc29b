# The repeat of a send that ended unknown just as its cut healed is late

**State:** fixed

**Found** by the audit's `returns-far`, on seeds 601 and 602: 5.4 s over 300 ms round trips.

**Cause.** A send that ends unknown leaves attempts that may still be saved, and whatever follows in its channel waits until they have lapsed, which keeps the sender's order. Its own repeat waited too.

**Fix.** The outbox remembers the keys of the sends that it gave up together. A repeat of the first goes behind only what that one was behind. If the repeat is saved, the first's old attempts find their key used, and the others' need the first's old salt. Its ack lets the repeat of the next go in the same way.

**Cost.** Those keys are kept for a minute. A repeat out of order, or a new send, still waits. TypeScript gives no post up by itself, and is unchanged.

**Test.** `TestTheRepeatOfASendThatEndedUnknownAsItsCutHealedIsOnTime` in `test/sim/sendsim`: the slowest ack takes 0.91 s, where it took 4.11. `TestNoSendIsSavedAfterALaterOneWhateverIsRepeated` gives a home the attempts in any order. It fails if the last one's repeat passes too, or if a repeat goes behind nothing. I did not rerun the audit's scenario.
