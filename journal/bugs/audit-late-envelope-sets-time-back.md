# A bridge that was paused, and then led, dated messages and judged grants by the time of its pause

**State:** fixed

Two developers saw the audit's `force` break `id-order` some 1,200 times a run: for 10 s after the force, messages' times were 1 to 3.5 s behind their sends. No release had it.

The first guess was the force, which has no part in it. The survivor is frozen for 4 s. When it thaws it reads the envelopes that its leader sent meanwhile, and the leader is gone before a fresh one comes.
Since 6aa47ec a follower takes its leader's trusted time without doubting it, so the late envelope put that time back. Once elected, the seat took the true time for a step of the wall clocks, and doubted it for 10 s.
Grants are judged by the same time.

Envelopes already bound their own delay, by the two seats' leads over each other. A follower goes back with its leader only by what that delay cannot explain. The same holds for group time, which a late envelope
put back in 0.3.0 too, for a thousandth of the pause after an election. It costs nothing.

A leader of 0.3.0 tells no lead, so during a rolling upgrade only a second of delay is allowed for, and the fault can still show behind such a leader.

Tests: `TestALateEnvelopeDoesNotPutTheNextLeadersTimeBack`, which failed first, and the audit's `force`. `TestAFollowerWhoseClockIsAheadGoesBackWithItsLeader` guards the other side.
