# A thirty-second of the million, on real machines

The first runs here measured 0.8.0. The later ones measured [the unreleased work](unreleased-work.md), which main does not have. Its commits that are named below are gone, and its last tree is f05bfba8.

## The question

On the one-machine rig, the scheduler, cheap returns and "slow is not dead" took a storm from 38 s or more to 3.4 s. Two earlier designs also won on one machine, and then lost on real ones.
One machine cannot hold 31,250 peers, and its hosts share one kernel, so a packet there does not cost what it costs a real host.

**Does 0.8.0 hold the 5 s for `million` and `commonhall` at 31,250 peers across three regions, and where does a real host's time go in calm?**

The smallest network that gives each bridge and each host of peers the million's load has 18 machines and 66 cores: six bridges on three cores each, and twelve hosts of peers on four.
The regions are 70 ms apart, and lose 0.3% of their packets each way.

## 0.8.0

One run of each load, with profiling on. Neither lost, repeated or misordered a message. Times are the slowest, in seconds.

| load | cold start | calm | faults | a fifth returns | four in five return | late | refused; unknown |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `million` | 14.8 | 2.0 | 2.7 killed, 3.1 frozen | 4.99; caught up in 14.3 | | 0 of 19.7 million | 0; 0 |
| `commonhall` | 27.3 | 2.1 | 16.1 with a zone frozen | 12.7 | **48, which was the end of the run** | 1.8 of 30.7 million | 2,534; 106 |

In each of `commonhall`'s storms a bridge's kernel accepted 2,000 to 5,000 connections a second, and the bridge completed about 130 handshakes. Its host was 90% busy while the bridge itself used one core of three.
The rest went to packets. Phones gave up their dials and made new ones, and that kept the host full.

In `million`, peers carried only 74% of the deliveries, and a bridge took 0.70 cores in calm. My guess was that healthy peers rested on their busy hosts.
The simulator showed another cause: across regions the meshes were still forming when the load began.

## The second question

**Do patient dials end `commonhall`'s collapse on real hosts? And with the meshes formed, do keyed tags, or heartbeats that leave in bursts, save a real host any time?** The rig models a packet's cost, so it cannot say what a burst saves.

All of these ran once each, on a second set of machines. The three calm runs waited 60 s before their load.

| build | peers' share | a peer's µs a second; their hosts | a bridge's cores; its host | p99; slowest |
| --- | --- | --- | --- | --- |
| 0.8.0 | 94% | 528; 70% | 0.52; 49% | 0.95; 2.4 s |
| Keyed tags, and fewer wake-ups | 96% | 432; 64% | 0.49; 48% | 0.77; 2.3 s |
| Heartbeats in bursts too | 96% | 437; 64% | 0.48; 43% | 0.77; 1.9 s |

| `commonhall`, now with its whole calm minute | cold start | zone frozen | a fifth returns | four in five return | late, of 39 million | refused |
| --- | --- | --- | --- | --- | --- | --- |
| Patient dials, and pushes that merge while callers wait | 15.6 | 14.0 | 9.6 | 18.6 | 37,680 | 0 |
| A lobby too, in which phones wait after TLS | 19.2 | 17.6 | 14.5 | 26.5 | 110,158 | 3 |

The collapse was gone. A long tail was left while the bridges' hosts were only 50 to 75% busy. The build with the lobby also played `million`, and took 9.5 s in its storm, with 2,862 deliveries late.

## The third question

All small catch-ups shared one turn at a bridge, and a phone read again after a failover what its join had just brought. **Does the tail go with those two, and is the lobby then of any use?** The rig had shown neither.

A third set of machines had one weak bridge host. Each row is one run of each load, with the same traces.

| build | `commonhall`: cold start | zone frozen | a fifth returns | four in five return | late | `million`: frozen; storm; late |
| --- | --- | --- | --- | --- | --- | --- |
| Those two mended | 22.8 | **66.5** | 13.3 | 26.7 | 199,316 | 3.3; 5.6; 35 |
| Shared turns at the lock, for every caller | 19.2 | 7.4 | 12.7 | 21.9 | 64,356 | 3.9; 5.4; 17 |
| The same, with the lobby | 26.3 | 12.8 | 17.3 | 33.2 | 229,781 | |
| Shared turns for only some callers, sliced pages for phones, and one brake on standbys deleted | 19.9 | 6.3 | 17.6 | **47.0** | 972,961 | 2.2; 5.5; 15 |

The two mends were not the cause. My first guess was that each round's burst of writes tripped the scheduler's gauge and slowed the door. That was wrong too.
The counters showed that only the weak bridge had stopped: after 2,300 failovers it answered 9 reads in 5 s, with processor time to spare. Its lock had become a convoy. The lobby lost even without that, and was removed.

## The fourth question

The last row collapsed again, and its bridges spent more time on callers that hung up. Even a patient phone made a new dial about every 1.5 s, which for 20,000 phones is as many packets as the calm load.
**Is that what tips it? Does a phone that keeps its dials for 20 s end it?**

On a fourth set of machines, which had no weak host, neither build collapsed. Both had shared turns for all of a crowd's callers.

| `commonhall` | cold start | zone frozen | a fifth returns | four in five return; caught up | late | refused |
| --- | --- | --- | --- | --- | --- | --- |
| Dials kept for 4.6 s | 14.7 | 3.5 | 11.2 | 13.7; 14.4 | 21,763 | 0 |
| For 20 s | 15.2 | 4.8 | 11.3 | 13.7; 12.5 | 25,688 | 3 |

That is a draw, so the same question went to bridges with two cores, together with this one: **does `million` hold on those?**

Those hosts were 86% busy in `commonhall`'s calm. With kept dials it **collapsed at the zone's freeze and never recovered:** deliveries took up to 209 s, and four machines left no record, so that run cannot show that nothing was lost.
It also gave eight wrong heads. I spoilt the control run, by starting it while that one was still ending.
So kept dials have not been shown to help, and they slow some reconnections. They are a patch.

## The last question

**What does the release do in three runs of `million` on each size of bridge?** The earlier figures have those.

On three cores the storm was slower than on the third set of machines. **Is the senders' reserve the cause?** It had been judged only in a model. Both runs without it were better, though still late, so it was removed.
