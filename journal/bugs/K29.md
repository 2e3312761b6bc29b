# Two events at once can delay a delivery past 5 s

**State:** open

The simulator's `mixed` seeds showed it: 12 of 500 at 2 ms round trips (7.7 s), and 108 of 500 at 300 ms (9.1 s). Nothing was lost, repeated or misordered.

The waits add up. Over 300 ms a return takes 2 s, an election 2 s, a read 1.7 s and a lost parent up to 2.5 s. [Two events at once](../two-events.md) has the changes that were tried, and the wrong guesses. [One budget for a message's holds](../one-deadline.md) did not shorten such runs either.

**Refusals in seed 19.** One busy sender is refused six posts. The first guess was a link full of large payloads, but the trace has none, and simulated links have no bandwidth.
The queue is that of the machine which the sender shares with 99 other peers. From 24 to 32 s it is asked for 106 to 140% of its processor, and falls 1.8 s behind.
Taking in frames is about nine tenths of that work, and a delivery takes 1.02 copies over the run. The machine is at 106% from 20 to 22 s already, and the first fault comes at 21.5 s.

Its budget is meant to leave it 70 to 80% busy, and it is near 100%. The likely cause is that budgets are measured from 16 to 19 s, when deliveries over long round trips are still rising.
In a trial with a quarter more budget, the seed refused nothing and its slowest delivery took 3.8 s. So this seed's lateness needs the overload too. The budgets stay as they are.

The sender's answers take 2.5 s, so it narrows its flight, and refuses with a hint what has waited too long. Promise 5 allows that.
The shard did have room, but the outbox does not tell a queue on the way back from one on the way out. Teaching it that was not tried. [K35](K35.md) has the test's new form.

Test, expected to fail: `TestKnownLateness/K29` in `test/sim`.
