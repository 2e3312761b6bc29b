# A quiet bridge holds all writes and handshakes behind peers that acknowledge nothing

**State:** fixed

**Found** by a model-run tester, with the link layer on real sockets. Two live peers got a push every 400 ms for 18 s. Each figure is their slowest push in one run.

| beside them | before | after |
| --- | --- | --- |
| 30 or 100 callers a second vanish after their ClientHello | After 2 s, no push and no sound dial passed. | 1 ms |
| 60 peers have stopped reading | 2.7 s | 1 ms |
| 300 peers have stopped reading | 6.7 s | 13 ms |
| 60 peers vanish | 31 and 26 ms | 1.6 s and 58 ms |
| 300 peers vanish | 1.1 and 7.2 s | 1.8 and 2.0 s |
| 1,000 peers vanish | One push passed. | 2.5 s, and 6.0 s if a peer pings only after its first push |

**Cause.** Only a later acknowledged write frees the places of [the scheduler's](../scheduler.md) window. A full window lets through a few scouts, picked by chance, and on a quiet bridge nearly all of those went to the dead.
A handshake counts as six packets for 3 s, so scouts alone kept the least window full.

**Fix.** The scheduler takes three more kinds of evidence.

- A write that waits for a shut receive window is not in the host's queue, so it holds no place.
- A new connection has acknowledged its SYN-ACK, so earlier answers to handshakes have left the host.
- After half a second without any proof, the scout is the answer to the latest ping.

Freeing every link on which TCP repeats a packet would be simpler. It was not tried, since in a choke that is every link, and such refills have failed before.

**Cost.** Each new connection, and each probe of an unacknowledged write, takes one more system call. The rig's chokes were not run again.

**Limit.** Until a survivor speaks or a scout finds it, a bridge whose peers have vanished sees what one with a choked link sees. So survivors can wait until they ping.

**Tests.** `TestCallersThatVanishInTheirHandshakesDoNotShutTheDoor`, `TestAPeerThatHasStoppedReadingHoldsNoRoom` and `TestThePingOfASurvivorIsAnsweredWhenNearlyAllPeersHaveVanished`, which all failed first.
