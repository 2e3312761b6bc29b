# The door, and other things that links do in a crowd

All runs here were on one 32-core machine that eight other jobs shared, at load averages of 50 to 1,600. Times from different
runs therefore compare badly, and the counts of dials say more.

**Problem.** 22,500 peers that started at once on three bridges never joined: 26 dials each, and 937,000 listen overflows. A bridge
took handshakes at a fixed rate whether or not it could serve those who were in. They waited for its lock, gave up and dialled again. A
prototype had shown the cure, an accept loop that waits in the same queues as everyone else (32 to 36 s). But it left the crowd in the kernel's queue,
where a bridge that redials, or a peer that fails over, stands behind all of it.

**Options for letting bridges past.**

| option | why not |
| --- | --- |
| A second port for bridges | One more address in the map and in every firewall. It does nothing for failovers. |
| Steering by source address in the kernel | Linux only, and bridges behind NAT have no known address. |
| **Accept at once, read the ClientHello, and keep the line in the process** | Taken. It costs a descriptor and a goroutine for each waiting caller. |

None but the last was built. A caller names its lane by ALPN, before any key exchange. The claim is not proved, so a lane is only a head start and
bridges' claims have a pace. With the line in the process, two more things came free. A caller that has hung up gets no handshake. And one byte tells a
caller that it is waiting, so it can tell a crowded bridge from a frozen one, and dials no second. A browser cannot read that byte.

**Each change, on the 22,500** (`trace --peers 22500 --shards 3 --bridges 3 --scenario idle --no-churn`, 750 a process, one run each):

| state | load | joined in | dials a peer |
| --- | --- | --- | --- |
| Before, from the study | quiet | never | 26 |
| The door | not noted | 17.1 s | 4.7 |
| Peers heed the notice; one channel draws only its share of a shard | 1,600 | 47.9 s | 4.2 |
| The same, later | 200 | **2,900 not in 80 s** | 5.9 |
| A waiting standby is redialled as urgent only once its primary is really in doubt | 80 to 550 | 26.0 s | 3.9 |
| The same, later | 106 | 43.6 s | 5.1 |

The fourth row was a loop that the lanes had made. Starved peers doubted their primaries, and redialled their waiting standbys as urgent (31,017 dials). Those
passed the newcomers, moved their peers at the welcome (12,127 moves), and so called for new standbys. After the change there were 1,130 and 1,839. The same
commit has a timer that fires very late sleep a moment first: yielding is not enough, since Go's scheduler looks at its own queue before the network.
The two were not measured apart. Of the 3.9, three are the map, the primary and the standby, 0.38 are refusals (this trace has only a few, very large channels), and
most of the rest are first dials that a starved peer gave up after 2 s.

In the last row 14,559 dials failed, for a cause not traced. Over WebSockets, 20,761 of 22,500 TypeScript clients in 15 Node processes had joined after 60 s, with 3.1 dials
each. Nobody waited at a door when we looked, and each Node process had used 22 to 26 s of processor, so the clients' side probably set that pace.

**Descriptors.** The door also bounds them, from the process's limit less the store's share. With 150 and 300 clients a bridge had 147 open before, and now stays
under 113. When they run out it closes the last in line, because the next caller may be a bridge.

**TCP's back-off** is capped at 1 s, with 60 s to give up. The gain is the study's: after 28 s of silence a segment arrived 0.3 s after the heal, not 27 s.

**Timer slack.** A thread can set only its own, `/proc` needs root, and Go cannot make a system call on all threads in a program that links cgo. So a bridge sets 1 ms and
executes itself again. With 600 peers, side by side three times, a bridge used 0.249, 0.242 and 0.179 cores against 0.286, 0.275 and 0.221: 12 to 19% less.

**Slow links.** At 256 kbit/s the largest message takes 4.1 s, and both clients took that for silence. The sender's kernel cannot say how far an upload has come, since
a proxy or a modem may have taken it all, so the receiver says so with `Progress`. Down, the Go peer now has the message in 4.2 s where it never did. TypeScript
takes under 5 s each way. Go's first upload on such a link can take twice as long, because its attempt expires before the rate is known. A longer life for every
large attempt would cure that, and would let a dead process's send land later on fast links too.

**Names.** A lookup now outlives its dial and is remembered, and a name's addresses are tried 250 ms apart.

## Seats

**The cap.** The million's fullest shard took 10,860 peers under a cap of 9,766. A seat trusted the others' counts to be 600 ms old at most, and forgot them after 3 s. Now each admits
newcomers up to its own third, which needs no count. Shares alone would leave a third of a shard empty when peers cannot reach one seat, so after 2 s the others fill it slowly.

**Slack.** 10,055 of the million have the town square as their smallest channel. Replaying the placement of the million's trace:

| a channel may draw | full shards | largest | dials turned away |
| --- | --- | --- | --- |
| any number | 6 | 9,766 | 16,229 |
| **an eighth of the cap** | 0 | 9,571 | 25,265 |
| a sixteenth | 0 | 9,495 | 40,663 |

**Handovers.** A bridge could simply dismiss members, and clients would need no new frame. But after a restart nobody's standby is on the empty seat, so each would move twice.

**The third seat** is dialled beside the two links, not in place of the standby: when all are slow, a dropped standby is one more handshake for nothing. TypeScript still drops it first.

With 10,000 peers in one shard and a bridge killed, restarted and frozen in turn, the slowest deliveries took 1.5, 0.8 and 2.4 s, on a machine so busy that calm had 1.7 s.
A second run, 25 minutes of commits later and at a load of 90, **collapsed before the first fault**: 863,111 late, by up to 60 s, and none lost. Starved bridges turned stale and fresh again,
each at its own moment, and answered pings soon enough to pass for healthy. Peers made 23,293 moves for staleness and 37,870 dials of the third seat, since a dial that was
cancelled earned no rest. This may be the prototype's 66 s too. Staleness now has to last up to 2.5 s where queues show or it has come twice before. With 2,500 peers and their bridges
on two shared cores, which is too little for them, before and after side by side:

| | moves for staleness | for silence | third-seat dials | p99 | slowest |
| --- | --- | --- | --- | --- | --- |
| Before | 3,016 | 2,212 | 2,393 | 36 s | 73 s |
| After | 227 | 3,130 | 257 | 21 s | 60 s |

Moves for silence were not damped yet. [Strain](strain.md) goes on from here.

## A join

`BenchmarkJoin` starts a crowd in one process. A join took 8.6 to 15 ms as the machine's load changed, against a target of 7. Of a profile, 36% is TLS handshakes, 11% reads
and writes, 8% collection, 8% the scheduler and 6% connecting. Three attempts were each run eight times beside the base, and none could be told from it: signing handshakes with
curve25519-voi, growing the stack in one step before a handshake, and P-256. All seemed to gain 8 to 11% in the first four runs and 0 to 1% in the next four, so none was kept. A quiet machine might show 2% for the
first two. What is left is the number of handshakes: the map, two seats, a call back and a parent for each channel.

The million's map costs each peer 1.2 to 1.5 ms more, of which a third was searches in its check. Those are gone.
