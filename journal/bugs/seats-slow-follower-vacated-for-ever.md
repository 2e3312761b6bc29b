# A follower behind a narrow link lost its seat every 2 s, and never caught up

**State:** fixed

**Found** by a model-run tester, on the real programs, while trying the fix for [a mostly frozen holder](seats-mostly-frozen-holder-keeps-seat.md). No release had it.
A follower with a link of 2 Mbit/s returned after 33 s and lacked 3 MB. In the next 130 s the seats changed 61 times and it applied nothing. The death of another holder then stalled the shard. A burst of 12 MB cost it its seat in the same way, without any absence.

**Cause.** Heartbeats wait behind each append of 1 MiB, and the leader added those waits up as absences. With the sum at its limit, the first append after each fill got the seat vacated before it had arrived.

**Fix.** Only the times in which a cleared seat sends nothing at all add up. One that waits for an append still asks for votes. A seat that is not cleared asks for none, so it has 30 s on end. So does any holder that speaks but does not answer.

**Test.** `TestAHolderThatHearsItsLeaderInBurstsKeepsItsSeat` and `TestAReturningHolderHasTimeForItsFirstAppend`, both seen failing.

**Cost.** A holder that is frozen most of the time keeps its seat for as long as it has not been cleared.
