# The lab timed a slow delivery from before its post was sent, and its report could panic

**State:** fixed. The fault was in the lab, and not in the product.

One run of `trace --scenario mixed --peers 2000 --seed 872` ended in a panic, when the report looked up a step of the timeline at a negative time.

**Cause.** A refusal or an absence may move a post's clock later, but not past the moment at which the post was saved. The checker took that moment from the time in the post's ID, plus 1.5 s.
That is the home's clock, which can be behind the lab's. The checker then started the clock before the post had been sent, and so counted waits as too long, or as late when they were not. If the ID was from more than
2.5 s before the run began, the step was negative. By reading, nothing else gives a negative step, and a record with such an ID panics on the same line.

**Why the home's clock was behind is not known.** That run kept no record, and the same trace held when it was played again. A minute of bridges paused at random, for up to 3.5 s each, put no ID more than 1.5 s off.
A pause of the whole virtual machine between the bridges' start and the first post would do it, since [group time](../../docs/replication.md#time) follows a step of the wall clock only after 10 s.

**Fix.** No clock is moved to before the attempt that saved the post. The report now has a note whenever an ID's time is over 1.5 s from its send, so a lagging home will show by itself.

A fault of the same kind was mended with it. A peer process that heard of the start after others had posted timed those deliveries by a clock that had not been set. It now waits for the clock.

**Test.** `TestAnEarlyIDMovesNoClockBeforeTheSend` panicked first.
