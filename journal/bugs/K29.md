# Two events at once can delay a delivery past 5 s

**State:** open

The simulator's `mixed` seeds showed it: 12 of 500 at 2 ms round trips (7.7 s), and 108 of 500 at 300 ms (9.1 s). Nothing was lost, repeated or misordered.

The waits add up. Over 300 ms a return takes 2 s, an election 2 s, a read 1.7 s and a lost parent up to 2.5 s. [Two events at once](../two-events.md) has the changes that were tried, and the wrong guesses.

**One deadline** for a peer that is behind was the next idea. Late runs were traced, and each wait that was granted twice was removed. These runs have 160 peers and 300 ms round trips, and the mean is that of each seed's slowest delivery.

| change, each by itself | mean | late of 120 seeds |
| --- | --- | --- |
| None | 4.73 s | 33 |
| A hint's wait counts from a ping that is already out; the third seat's dial outlives another link's end; a promoted standby that owes an answer is doubted at once | 4.66 s | 32 |
| The time that a beat has queued comes off the wait for a parent | 4.61 s | 36 |
| For 5 s after a failover or a stale home, a peer asks its bridge after 0.1 s | 4.66 s | 36 |
| A join is answered with up to two minutes of messages, without a read | 4.69 s | 34 |

None is more than chance. Nor were most of the first two rows together ([patch](../one-deadline.patch)), on 180 other seeds: 4.44 s against 4.50, and 50 late against 51.
One change of that patch was kept. A Go peer that had spent its dials in a cut could not leave the bridge that it then found, if that failed too. It now has one dial left, and seed 122 went from 12.7 to 5.3 s. The TypeScript client has a like budget, and was not tried.

**So the guess was wrong that timers are the main cause.** Easing the model shows what is, on 60 seeds with that patch. The tests keep the first row.

| model | mean | late of 60 seeds |
| --- | --- | --- |
| As it is | 4.36 s | 16 |
| TCP's back-off is capped at 1 s, as from Linux 6.15 on | 4.21 s | 13 |
| The peers' machines are twice as large | 3.55 s | 4 |
| Both | 3.45 s | 2 |

In the traces, the backlog of an election puts a machine of 100 peers up to a second behind, and every step of a repair then waits in that queue. Asking sooner only adds to it. What would help is a cheaper delivery at the peer.

With [invited standbys](../standbys.md) and the other changes made beside them, 8 of 36 new seeds are late, against 11 before. That too is within chance.

**Refusals in seed 19.** One busy sender was refused six posts. The first guess was a link full of large payloads, but the trace has none, and simulated links have no bandwidth.
The queue is that of the machine which the sender shares with 99 other peers. From 24 to 32 s it is asked for 106 to 140% of its processor, and falls 1.8 s behind.
Taking in frames is about nine tenths of that work, and a delivery takes 1.02 copies over the run. The machine is at 106% from 20 to 22 s already, and the first fault comes at 21.5 s.

Its budget is meant to leave it 70 to 80% busy, and it is near 100%. The likely cause is that budgets are measured from 16 to 19 s, when deliveries over long round trips are still rising.
In a trial with a quarter more budget, the seed refused nothing and its slowest delivery took 3.8 s. So this seed's lateness needs the overload too. The budgets stay as they are.

The sender's answers take 2.5 s, so it narrows its flight, and refuses with a hint what has waited too long. Promise 5 allows that.
The shard did have room, but the outbox does not tell a queue on the way back from one on the way out. Teaching it that was not tried. Seed 19 has since shifted and refuses nothing, so the test excuses no refusal any more. That cause is not mended.

Test, expected to fail: `TestKnownLateness/K29` in `test/sim`.
