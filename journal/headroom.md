# Headroom on a bridge of phones

## The problem

In `commonhall`'s calm minute at [a thirty-second](thirty-second.md), the bridges' three-core hosts were 63 to 77% busy, so every fault began on a host with little room. The aim was 45%.

## Where the packets go

These are a bridge's means in one real run, with about 4,170 phones and 1,040 native peers. A write is counted by its first frame, and TCP acknowledges nearly each one with a packet of its own.

| cause | a second | floor |
| --- | --- | --- |
| Pushes | 6,560 writes | 380 for channels of under 100, which go at once. The rest could ride on heartbeats. |
| Heartbeats by themselves, with heads; without | 1,050; 600 | 3,260, which is one for each peer in 1.6 s |
| Answers to pings | 430 | The same |
| Pings that need no answer, by arithmetic | 420 packets in | The same |
| Connections of phones that return, and of their standbys | 85 to 150, of about 20 packets each | 42, without standbys |
| Answers to reads | 160 writes | The same |
| Writes to other bridges | 590, and as many come in | Not worked out |

So a bridge makes 9,000 writes to peers where 4,400 would do, if a large channel could wait 1.6 s. It also sends 38 MB a second, which no batching changes.

Its process takes 0.7 to 0.9 cores. By the profiles of six bridges, writes and their encryption are 21% of that, new connections 21%, saving 16%, rounds and their queueing 8%, the collector 7%, reading frames 6%, history 5% and watching 3%.

## A busy host is not a full one

I had expected the rest of the host's time to follow the number of packets. It hardly does. These are the cores that bridges' hosts used outside the process, without stolen time. The segments include those of the hosts' own tunnels.

| state | segments sent a second | cores |
| --- | --- | --- |
| No peers yet, with the idle process included | 1,300 | 0.35 |
| Calm, with peers that relay | 18,000 | 0.75 to 0.90 |
| `commonhall`'s calm | 53,000 to 65,000 | 0.86 to 1.05 |
| The same, with half again as many peers while a zone is frozen | 74,000 to 103,000 | 0.99 to 1.19 |

My reading is that about 0.8 cores go to waking up for packets that come singly, and that a packet in a burst is cheap. [Heartbeats in bursts](calm.md) had shown the same.
So half again as many peers added only about 0.35 cores, process included. And fewer writes alone cannot reach 45%: those 0.8 cores and a process without any writes are 45 to 50% already.

## The options

| option | verdict |
| --- | --- |
| A longer tick for everyone | It would slow feeds and relays, which do not need it. It stays the operator's choice. |
| Two fixed halves of the phones, which take turns | Not built. By arithmetic it makes a ninth more writes than the next rule, and a quiet phone would wait for no reason. |
| **A tick passes over a phone that the last one wrote to** | Chosen, from 2,000 phones. The round's frames are kept for one more tick, so nothing is stored for each phone. |
| **Heartbeats that would fall due before the next tick go with this one** | Chosen with that. They are no further apart than before, so a frozen bridge is noticed as soon. |
| **A first post after a silence counts against the budget for writes outside rounds** | Chosen. In a channel of a few hundred, a large share of the posts are such. |
| Three ticks between a phone's writes (`phoneGap` of 1.2 s) | Lost. It saves 3 to 8% more writes, and doubles the slowest wait. |
| Rarer pings | Not built. It would save about 4% of the packets, and a silent phone would keep its place for 28 s in place of 12. |

The first two were built and measured together. With them, a push to a phone outside the ticks counts four times against the budget, and none is free.
Before, up to 16 were free. In a large network a bridge has that few members of most channels, so the budget would have bounded nothing.

Such a bridge also keeps its watchers' heartbeats 1.6 s apart when it is congested. In real runs a head had then taken about 4 s from its saving, and 1.2 s of that could be the heartbeat's delay.

## On one machine

Four cores cannot hold three bridges of 2,000 phones: 9,000 peers filled them, and the build from before this change collapsed. So these runs have 3,000 peers, a threshold of 500 phones and a fifth of the budget.
They are 16 calm seconds of `commonhall`, on three seeds in turn. Each row adds to the one above.

| | a bridge's writes a second | its cores | channels of 100 to 999: median; p99, in ms | slowest, in s |
| --- | --- | --- | --- | --- |
| Before | 3,119; 3,067; 3,037 | 0.46; 0.40; 0.41 | 188 to 205; 442 to 770 | 1.1 to 1.2 |
| Every other tick, with the heartbeats | 2,727; 2,608; 2,588 | 0.42; 0.40; 0.44 | 319 to 344; 836 to 852 | 1.0 to 1.1 |
| First posts within the budget | 2,433; 2,346; 2,411 | 0.42; 0.42; 0.40 | 336 to 369; 836 to 885 | 1.1 |
| Three ticks | 2,353; 2,249; 2,214 | 0.44; 0.43; 0.39 | 426 to 451; 1,245 to 1,311 | 2.1 to 2.2 |

No gain in processor time shows at this size. Far more of the posts are in channels of under 100 here, and each bridge saves a larger share of them.

## On real machines

Each row is one run of `commonhall`'s calm minute. The last two share their hosts and trace. The first two ran on other hosts, and the builds differ in how they pace handshakes too, so only the counts of writes are this change's alone.

| | writes to peers a second | of which pushes | a bridge's cores | its host: mean; busiest | channels from 1,000: median; p99, in ms |
| --- | --- | --- | --- | --- | --- |
| Before | 9,010 | 6,560 | 0.94 | 72%; 77% | 508; 1,180 |
| Before | 8,760 | 6,290 | 1.00 | 76%; 82% | 573; 1,540 |
| After | 5,900 | 3,550 | 0.77 | 59%; 69% | 606; 1,245 |
| After | 5,900 | 3,550 | 0.78 | 58%; 74% | 606; 1,245 |

**The aim of 45% is missed.** The largest source of single packets that is left is the traffic between bridges, and the largest costs in the process are new connections and saving.

## Heads in a crowd

In those two runs, heads were still up to 0.9 s late when a fifth of the peers returned. Their posts had been saved after 0.7 to 1.0 s in the median, and the heads took 4.5 s more.
I found three causes, by reading and from the bridges' gauges. None of the changes has been timed by itself.

| cause | change |
| --- | --- |
| A head waited up to 1.6 s for its heartbeat, and that then waited 0.8 s more for writes to merge. | Heads are due 1.6 s after the heartbeat before theirs. |
| The timer served one slot of heartbeats each time that it fired. If it was over 25 ms late, they all came further apart. | A bridge with many phones serves up to eight overdue slots at once. |
| Feeds lagged by 1.5 to 3.3 s on several bridges. Each run took a turn of its own at the bridge's lock, which is how [a convoy](lock-convoy.md) forms. That this was the cause is a guess. | A feed's frames share their turns. |
