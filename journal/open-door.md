# The door stops holding crowds back

**Problem.** The door held a returning crowd still for 1.5 or 2.5 s, and then [spread it over 7 s](spread-returns.md). It also served the newest browser first, since browsers soon gave up their dials.
So a fifth of `commonhall`'s peers needed 7 to 8 s to be back, whatever the bridges' cores, and the target is 4.

**Decision.** Both spreads are deleted, and web callers are served in order of arrival. Senders keep their larger share of the room, and the pace still follows the wait for a processor.
The plan was to shorten the waits first. I tried deleting them outright, and it was better in every figure but one, so no shorter wait was run.

## What each change gained

These are `commonhall`'s two returns alone (its seconds 40 to 100), with 7,500 peers, three bridges of one core each and 70 ms round trips, on 32 idle cores. The builds of a pair ran in turn, on seeds 921 to 923. Times are the slowest, in seconds.

| build | a fifth is back | four in five are back | a read | those who stayed | late |
| --- | --- | --- | --- | --- | --- |
| The spreads (26b35cc0) | 6.7, 6.8, 6.3 | 7.6, 10.5, 8.4 | 6.9, 9.9, 7.8 | 2.1, 2.1, 1.7 | 151,809; 151,811; 114,199 |
| **No spreads** | 3.0, 3.0, 2.9 | 5.2, 5.4, 5.8 | 4.4, 4.8, 5.2 | 1.9, 1.7, 1.9 | 25; 184; 513 |
| The lab's phones reach the senders' port, and holds share one budget (f3e6feb4) | 3.9, 3.0, 3.1 | 5.8, 5.1, 5.1 | 4.9, 4.5, 4.2 | 2.3, 1.9, 1.9 | 3; 0; 0 |
| Tokens, and [look-ups off the lock](ranked-lock.md) (1a74d8ab) | 3.1, 3.2, 2.9 | 5.9, 5.0, 5.2 | 5.3, 4.5, 4.5 | 1.9, 1.9, 1.8 | 0; 2; 0 |

The first row overstates what the spreads cost a real network. On one machine the lab's phones could not reach [the senders' port](senders-port.md), so their posts stood still with the crowd.
The last row gained nothing that shows. The lab's phones then returned as restarted apps with a new grant, which still paid for that grant and for a read.

## Where the time goes

From half a second after four in five return until they are in, the bridges' cores are 96 to 99% busy. The three take 1,400 to 2,400 handshakes a second, beside live work that needs about half a core each in calm.
So the door no longer decides, and the cost of a return does ([one flight](one-flight.md), [real hosts](returns-on-real-hosts.md)). A read that is asked for by a peer in line waits as long as that peer.

## Not tried

- **Holding pushes for 1.6 s in place of 0.8 while callers wait** would give the crowd about a fifth more of a real host. But watched heads already took nearly 5 s, and the 5 s come first.
- **Newest first, for clients of 0.9.0.** They give up a dial after 3 to 5 s, so in a line that is longer than that some handshakes are wasted. The door skips those who have hung up. No crowd of such clients was run against it.
