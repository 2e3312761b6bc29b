# A send can go unanswered for over 13 s on a starved peer

**State:** open

Runs on real machines showed it: 12 sends in the million, and 19 and 38 with two weak hosts. The outbox gives up after 12 s on the peer's own timer, and in processes that had a 500th of a core
that timer waited up to 19 s for the peer's lock ([surges](../surges.md#sends-with-no-answer-in-13-s)).

No fix was tried in this round. A process that does not run cannot answer, but the wait for the lock could be spared. A timer for each send that needs no lock would do so. It was not built: `SendAsync` itself waits for that lock, and after a pause the timer would call sends unknown whose acks are waiting to be read.

Test, expected to fail: `TestKnownASendIsAnsweredInTimeWhileThePeersLockIsHeld` in `internal/peer`. It holds a real peer's lock for 13 s, as a goroutine that is kept from running would. It shows the wait for the lock, and not the starvation:
neither model has the lock, and starving real processes would not be steady in CI.

The bridges' [scheduler](../scheduler.md) does not change this, since the wait is inside the peer.
