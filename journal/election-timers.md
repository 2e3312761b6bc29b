# Election timers

## The problem
Delivery must resume within 1.5 s of a kill and 2.5 s of a freeze, without false failovers on a busy machine or at 300 ms
round trips. Raft's own timer waits between one and two timeouts, and draws that from a global generator, so it is slow and
a simulation cannot replay it.

## What was built
Only a leader ticks Raft. A follower counts ticks of silence itself, then forgets the leader and starts a pre-vote, and repeats
that at each tick. A closed link skips the wait. Counting ticks, not time, makes a stall of the whole machine count as one tick.

## Options tried
Times are simulated, from the fault until a new leader takes sends, at worst over 5 seeds
(`go test ./internal/groupsim -run FailoverTimes -v`).

| ticks of silence | frozen, 2 ms round trip | frozen, 300 ms | terms an hour at 300 ms, 200 ms jitter and 20%; 40% loss |
| --- | --- | --- | --- |
| 3 | 372 ms | 1,441 ms | 0; 18 |
| 5 | 572 ms | 1,641 ms | 0; 11 |
| **7** | 772 ms | 1,841 ms | 0; 19 |
| 10 | 1,072 ms | 2,141 ms | 0; 25 |
| 15 | 1,572 ms | 2,641 ms | 0; 25 |

I expected the last column to fall as the wait grew, and it did not. Both followers must miss the leader at once, which
independent loss seldom brings about; what is left is probably the leader's own 1 s rule. So the simulation does not choose
the number. Seven is the longest of these that gives a leader within 1 s. It is meant to outlast one TCP retransmission at
300 ms, or a leader's pause on a busy machine. Neither was measured.

Without random timers both followers stand at the same moment, and split the vote:

| | killed, 2 ms | killed, 300 ms | frozen, 300 ms |
| --- | --- | --- | --- |
| No tie-break, a random 1-2 s after a split | 1,624 ms | 4,721 ms | 5,440 ms |
| **The longer log, then the lower seat, withholds its pre-vote and stands** | 12 ms | 1,155 ms | 1,841 ms |

## Other faults, as chosen
| the leader is | 2 ms | 300 ms |
| --- | --- | --- |
| cut off | 772 ms | 1,874 ms |
| deaf, but still heard | 1,064 ms | 2,318 ms |
| drained | 8 ms | 821 ms |
| stuck on a write | 593 ms | 1,408 ms |

A deaf leader's heartbeats keep its followers loyal. It resigns after 1 s and stands again, and a follower takes a pre-vote
from its own leader as notice of that, which saves a further 0.7 s.

## Handing back
At first the lead went back to the first seat after 2 s. With real processes at 300 ms, that second change came just as the
stalled sends had found the new leader, and deliveries took 5.0 to 5.4 s. It now waits 5 s, and for all three to be in touch.

## A busy leader
Under the race detector on a loaded machine, a burst of 1,000 sends sometimes cost the leader its seat. Timing each part of the
loop's turn showed why: heartbeats came only from the loop, and one turn that looked up 340 keys and wrote an entry took up to
1.2 s, with waits of up to 0.65 s for a processor between turns. A cold disk could do the same to the look-ups in production.

Shorter turns would not cure the waits between them, and a longer timeout slows every real failover. So a timer now sends pulses
while the loop is late. They go on the other link, since the loop was often held inside its own write. A frozen or dead process
sends none, so those failovers are as fast as before; a loop that alone is stuck is replaced 1.5 s later than it was.

Pulses alone were not enough. A starved follower's timer can run while its reader does not, so a seat whose own ticks come late now
doubles its timeouts. And `select` let steady work put a due tick off at random, so that several turns passed for one.

The test was six copies at once of `go test -race -short -parallel 32 ./internal/group` on two cores, without the four tests that use the disk.

| | the burst lost its leader |
| --- | --- |
| Before | 12 of 48 |
| Pulses | 2 of 12 |
| And doubled timeouts | 4 of 60 |
| And no tick put off | 2 of 36, neither after a follower's timeout |

I did not trace the last two. A leader also gives up its seat when its own write is slow, or when it hears nobody.

## A wrong model
The first run gave 1,733 ms for a kill at 300 ms. The simulated close had overtaken the last heartbeat, which then renewed the
lease. TCP cannot do that, and the driver reports a close after the link's frames, so the model was corrected and the limit kept.
