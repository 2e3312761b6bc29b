# A leader's clock that was wrong by under a second disturbed queries by time

**State:** fixed

A model-run tester of the core set the leader's clock 0.9 s back. A query lacked a post that was sent half a second after its `since`. The leader took its own clock whenever another was within a second.

The plain middle of the three would have been wrong with no fault at all: the others' clocks arrive late, so every stamp would be early by the way from a follower.
So each envelope also tells how far its sender's clock seemed ahead of the receiver's, which gives the round trip. The leader takes the middle, after allowing each other clock to be up to a round trip later than it seems.
With one seat away, the time so far stands in for the third clock.

An error that is smaller than the way between the seats cannot be seen, and stays. It costs up to 11 bytes an envelope. Test: `TestALeadersClockThatIsOffByUnderASecondDoesNotMoveGroupTime`.
