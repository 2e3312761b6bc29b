# A reserve of handshakes for senders

**Problem.** On [real machines](thirty-second.md), `million` took 5.4 to 5.6 s when a fifth of its peers returned. Nearly all the late deliveries were of posts that those peers had queued.

## Where the time went

Each run has about 715 such posts. Their records were matched with the times at which their senders logged a connection. These are seconds after the return, as the median and the slowest.

| run | handed to the client | connected | saved | acknowledged | the listed late ones: from saved to delivered |
| --- | --- | --- | --- | --- | --- |
| Before the shared turns at the lock | 0.1; 0.9 | 0.8; 3.7 | 0.9; 3.2 | 1.2; 4.0 | 1.9 to 2.6 |
| Shared turns for every caller | 0.1; 0.4 | 0.9; 1.8 | 1.0; 2.0 | 1.4; 3.1 | 3.2 to 4.6 |
| Shared turns for some | 0.1; 0.6 | 0.8; 2.9 | 1.0; 2.9 | 1.4; 3.6 | 2.3 to 2.9 |

A post is saved about when its sender is welcomed. So it does not wait long behind joins, reads or an expired attempt, which were the first guesses.

A bridge gets about 90 senders among 1,000 returners. In the third run, one bridge welcomed 7, 26, 4, 4, 3, 23, 8 and 17 senders in successive quarter seconds, and hardly anybody else during the dip.
It counted 3.5 of those 5 s as short of processor time. The likely cause is the pace: the first callers raise the delay, and above 80 ms the door is nearly shut to every lane. Senders were first in a line that did not move.
The counters are 5 s apart, so they cannot rule out a wait for the lock.

## Options

In the scheduler's model, 50 senders call within half a second, at a host whose delay the door cannot cure. This is how many still wait at its end.

| design | a delay of 90 ms | 150 ms | 300 ms |
| --- | --- | --- | --- |
| The pace alone | 44 | 49 | 50 |
| **A reserve of 64 for each thread** | 0 | 0 | 0 |

A higher floor for all callers [had failed before](scheduler.md). Freeing the urgent lane from the pace was not built, since a failover puts thousands there, and any caller can name it.
The reserve fills only while the delay is short, so a lasting overload gets it once.

## It lost on real machines

Two traces ran once each with and without it, on the same hosts. With it the storm took 9.0 and 6.9 s, and 128 and 8,858 deliveries were late. Without it those were 5.3 and 6.4 s, and 52 and 666.
Two pairs prove little, but nothing spoke for one more rule. It was removed, and is [a patch](senders-reserve.patch).

## What is not known

The gain showed only in that model. In the simulator, 11 seeds of `crowded-door` and 6 of `full-bridge-killed` took the same time to the millisecond with and without the reserve, so they probably never drew on it.

The reserve does nothing for the way from the home to a reader, which alone made the second run late. Most of those readers had stayed, and were on the busiest hosts of peers.
By reading, a peer does not rest while its bridge is full, and waits for a slow parent and for its own queue before it pulls. That was not traced.
