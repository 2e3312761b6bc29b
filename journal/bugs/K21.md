# A send can go unanswered for over 13 s on a starved peer

**State:** partly fixed

Runs on real machines showed it: 12 sends in the million, and 19 and 38 with two weak hosts. The outbox gives up after 12 s on the peer's own timer, and in processes that had a 500th of a core
that timer waited up to 19 s for the peer's lock ([surges](../surges.md#sends-with-no-answer-in-13-s)).

**Fix.** A peer also keeps its open sends in a list outside that lock, with one timer. A send that this finds overdue twice, 0.4 s apart, ends unknown, together with the later ones to its channel.
A single look would have been wrong after a pause of the process, when timers run first and the acks are still waiting to be read.

**Cost.** One small allocation for each send. A send that the outbox would have refused ends unknown instead, if the lock is held that long.

**Limits.** A process that does not run at all cannot answer. `SendAsync` itself still waits for the lock, so the 13 s count from its return.

**Test.** `TestASendIsAnsweredInTimeWhileThePeersLockIsHeld` holds a real peer's lock for 13 s, and was expected to fail before. Starved processes were not run again.
`TestASendThatBeginsWhileThePeersLockIsHeldIsAnsweredInTime` shows the wait for the lock, and is expected to fail.
