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

## A starved machine
Each seat now logs why it lost a leader. Counting every change of leader in the eight tests that have no fault, and not only
failed tests, the same load gave 45 false failovers in 720 groups (90 runs). I had guessed at one or two causes:

| cause | cases |
| --- | --- |
| The leader resigned for hearing nobody. Or Raft's own quorum check deposed it, which the doubling never reached | 14 |
| A write was taken for slow. The 1 s rule for a stuck write was not doubled either | 13 |
| Both followers timed out, or one did and the other's link closed | 4 |
| A later term, with no timeout: rivals in a group's first election, and probably handovers that landed after Raft had given them up | 14 |

Traces of ticks, reads and writes showed why doubling was not enough. Ticks kept coming on time while a link's reader or the log's
writer waited for over a second. Go runs a goroutine that a timer wakes next, and puts one that the network wakes, or that was
preempted, at the back of its global queue. So lateness of ticks is a poor sign. A probe now goes to the back of that queue once a
tick. Under this load it waits 115 ms at the median, 367 ms at p99 and 1.1 s at most.

Doubling each timeout in its own place had already missed two. Now a starved seat skips ticks, up to seven in eight, so every
timer slows alike, Raft's too. A leader sends pulses for the ticks that it skips. Reluctance and backlog reports last by the clock.

| | false failovers | groups |
| --- | --- | --- |
| Before | 45 | 720 |
| Ticks skipped | 5 | 288 |
| A seat that has just voted backs no equal rival | 1 | 864 |
| Three more rules for rivals, below | 0 | 1,296 |
| The same, with eight more copies of one test in each run | 1 | 1,728 |
| A better probe, and longer for writes | 0 | 1,296 |
| The same, under that heavier load | 0 | 1,728 |

The one under the heavier load was a slow write. Traces of near misses showed two faults. The probe timed only the queue, and could
itself sleep 0.8 s too long unnoticed. And a large write waits once for each time slice, so it outgrows a stretch that suits
messages. The probe now counts from when it was due, and a write gets the full 8 times once the wait reaches 80 ms.

Rivals came from slow starts, and a simulated one finds them. Each rule was taken out alone, over 100,000 seeds:

| rule | without it |
| --- | --- |
| For 1 s after its vote, a seat backs no rival with an equal log | Seed 49163 fails |
| Nor does it refuse a stale pre-vote, which would tell the asker of the term | Seed 4237 |
| A seat that learns of a later term in its roll call waits 1 s before it stands | Seed 9212 |
| Backing for an earlier term is dropped; Raft counts it toward the next | Seed 29256 |

`TestCommittedTimeMovesOnlyWhenAskedFor` failed in two ways. An idle shard gained an entry, each time after a false failover. Or a query's wait for
fresh committed time ran out after 2 s, and it answered with older time. I suspected the follower's estimate of group time, but
that was never more than 17 ms behind. Waits of reads now follow the seat's pace, within the caller's own deadline.

The price is paid only by a fault on top of starvation (`go test ./internal/groupsim -run TimesWhileStarved -v`, the longest stretch):

| the leader is | starved | a new leader after |
| --- | --- | --- |
| killed | all | 12 ms |
| frozen | it and one follower | 839 ms, since the other follower's pre-vote ends the longer wait |
| frozen | all | 6.2 s |

A starved leader also takes up to 4.8 s to leave a stuck disk, and 8 s to notice that it is deaf.

## Slow disks
With every disk saturated and a leader killed, the audit's `overload-faults` saw a term a second and no leader for 4 to 13 s. A seat's answer
to its own pre-vote waited for its writes, and then made it a candidate without starting the wait for the election. Its next tick gave up
the election that the other seat had just voted in. In the simulator, with 3 s syncs, no leader came in a minute.

| step | simulated: one of the two seats syncs in 3 s | `overload-faults`, seed 24, one run each |
| --- | --- | --- |
| Every vote starts the wait, which pauses during the seat's own sync and doubles after each failure | 18 s, three terms | One election of 8.2 s; 679 unknowns; max 11.9 s |
| And pre-votes skip the disk, and a candidate waits longest for a backer known to be slow | 13 s, two terms | |
| Instead of doubling, a voter sends its candidate pulses while it syncs | 15 s if the slow seat wins, and then hands over | Elections of 1.3 s; no unknowns; max 8.0 s |
| And no handover for slow writes with a seat down | Under 9.5 s, one term | |

What is left there is not the election. The bridge that was frozen earlier is still seconds of writes behind on a disk with no room to catch up,
and after the kill every commit needs it. Each of its three seats could have 8 MiB in flight, which is 4.8 s of that disk.

| one run each | slowest delivery, seeds 41; 42; 24 | unknowns |
| --- | --- | --- |
| 8 MiB in flight to a follower | 11.7; 9.0; 7.6 s | 364; 0; 0 |
| A follower whose writes take 200 ms drops entries past 512 KiB | 11.9; 11.8; 9.8 s | 14; 3; 0 |
| **1 MiB in flight** | 6.0; 5.04; 4.1 s | 0; 0; 0 |

I expected the second to do as well as the third without capping a far shard, and did not trace why it did not. With 1 MiB the highest saved
rate on one machine was 86,100 to 91,500 a second, against 80,900 to 94,200 (three alternating runs). The rest was admission's to mend: see
[a fault during overload](fault-in-overload.md).

## A wrong model
The first run gave 1,733 ms for a kill at 300 ms. The simulated close had overtaken the last heartbeat, which then renewed the
lease. TCP cannot do that, and the driver reports a close after the link's frames, so the model was corrected and the limit kept.

## The timers, as built

| event | what happens |
| --- | --- |
| The leader's link closes | Both followers stand at once. The longer log wins, and then the lower seat. |
| The leader is silent for 0.7 s | The same. A follower that still hears the leader ignores the other. |
| The leader's loop is busy, and misses a tick | Another goroutine sends pulses for up to 1.5 s, which count as word from it. |
| A vote waits for a slow disk | The election waits too, for up to 8 s more. |
| The leader hears nobody for 1 s | It resigns. |
| The leader drains, runs low on disk, or has a write stuck for 0.5 s | It hands over to a seat that has had no such trouble for 30 s. |
| The leader has a write stuck for 1 s | It hands over to a seat that has had no slow write for 2 s. |
| The first seat has been fit for 5 s, and all three are in touch | It is handed the lead, which spreads leaders over the bridges. |

A slow write is no reason to hand over while a seat is out of touch, since every commit then needs that disk anyway.

Each seat logs `lost the leader` with the term and its reason. Read the old leader's line first: after a handover, its
followers know only that a later term has begun.

Timeouts count ticks of 100 ms, so a stalled process does not take its own stall for another's silence. A bridge also
times how long its goroutines wait for a processor, and a starved seat slows its timers, those for reads included:

| the seat's machine | its timers take |
| --- | --- |
| One of its ticks came late in the last 2 s | At least twice as long |
| Goroutines wait 40 ms | Twice as long, and once more for each further 40 ms, up to 8 times |
| Goroutines wait 80 ms or more | 8 times as long for a write |

A closed link is acted on at any pace, and a starved follower joins the election as soon as the other calls it. So a frozen
leader is replaced late only if both followers are starved, after 6.2 s at worst. A starved leader is slower to notice
that it is deaf or that its disk is stuck.
