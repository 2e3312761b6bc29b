# The repeat of a send that ended unknown just as its cut healed is late

**State:** open

The audit's `returns-far` showed it on seeds 601 and 602: 5.4 s over 300 ms round trips.

A send that ends unknown leaves attempts that may still be saved, and whatever follows in its channel waits until they have lapsed, which keeps the sender's order. Its own repeat waits too.
Passing them is safe only if no earlier send was given up with it. That was not built.

Test, expected to fail: `TestKnownTheRepeatOfASendThatEndedUnknownAsItsCutHealedIsOnTime` in `test/sim/sendsim`. By when the links return, the repeat's ack takes 0.66 to 4.11 s.
That model has no readers, so the test adds a second for them. In the simulator's calm at 300 ms the slowest delivery takes 1.55 s, which is 0.9 s over the quickest of those acks. So the test is over the limit by very little.
My first form tried one time of return, and happened on a quick one.
