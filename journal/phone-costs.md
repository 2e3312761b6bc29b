# What a phone costs a bridge

## The problem

A real community is mostly phones on `wss://`. The `phones` row of the baselines showed a bridge taking 2.26 times Centrifuge's processor time for a delivery, and 90 KB for a link.
A profile gave the causes. The non-blocking socket lay above TLS, so each write made a copy and started a goroutine. Each link kept the HTTP server's goroutine and buffers.
Each run was encoded for each member, under the bridge's one lock. And a phone got 3.6 writes a second, where Centrifuge made 1.8.

## How it was measured

The lab's phones were then too heavy for the full row to fit four cores. On four, its 24,000 phones had not all joined after three minutes.
Unless a section says otherwise, the figures here are therefore from a light client, which is not kept in the repository. It speaks real `wss://` to both systems, and checks only for missing messages, gaps and repeats. It found none.
One bridge had two cores of its own, 8,000 phones, 8,000 standbys and a seat of the shard. The traffic model gave each phone about 7 deliveries a second, and a run measured 8 s.

Other work shared the machine's cache, and Centrifuge's own figure moved between 7.9 and 10.7 µs. Only neighbouring runs can be compared, and gains of a few percent were read from profiles.

## The roofline

An earlier experiment built a bare fan-out, which encodes once, encrypts and writes 1.4 times a phone-second. It took 4.7 µs a delivery, 70% of it in the kernel, when Centrifuge took 11.7.
A bridge also saves each post, which added 2.4 µs at this size. So the floor is about 0.6 of Centrifuge's time. The bare server needed 22 KB a link with Go's TLS and a goroutine each, and 5 KB with its own TLS records.

## Each change

Each line adds one change to the line above, and is one run.

| change | µs a delivery | writes a phone-second | KB a link |
| --- | --- | --- | --- |
| None | 24.4 | 3.6 | 91 |
| Frames from gobwas/ws, with no buffer for a link | 20.6 | 3.7 | 83 |
| The socket under TLS | 16.8 | 3.9 | 65 |
| An idle link waits on a new goroutine, with a 2 KB stack, and the HTTP server's has ended | 16.7 | 3.9 | 31 |
| A run is encoded once, and copied outside the lock | 17.4 | 4.0 | 28 |
| Workers, and a budget for writes outside rounds | 12.5 | 2.7 | 27 |
| Centrifuge, before and after those runs | 10.7; 9.9 | 1.8 | 38 |

Encoding once gained no time that could be seen, and cut allocation by 30%. The last line's gain is the budget's, since the workers only move work.
Pings every 25 s in place of every 5 s took another 12% off. Touching a batch's links before writing any took about 3%, because the write path is a chain of a dozen objects, none of them in a cache.

With the client's rarer pings and beats, three alternating runs on new seeds gave these ratios to Centrifuge.

| | ratio of processor time | KB a link | target |
| --- | --- | --- | --- |
| 8,000 phones, every message held for the tick as Centrifuge's are | 0.91; 0.94; 0.99 | 27 to 28 | 1.0; 30 KB |
| 8,000 phones, default settings | 1.06; 1.12; 1.14 | 28 to 29 | |
| 16,000 phones, every message held. The limit of 20,000 files left no room for standbys | 0.68; 0.79; 0.82 | 29 to 31 | 0.75 |
| A sidebar: one channel pushed, and the rest watched | 0.72; 0.86; 0.97 | 26 to 28 | 0.5 |

A connection costs 570 to 920 µs, where it cost 1,120 to 1,640. One core took 1,610 a second when half were standbys, and 1,260 when all joined channels.
TLS is 40% of that, and the two signature checks are 10%. Leaving out the post-quantum key exchange would save about a tenth, which is not worth the protection.

## The baselines' own rows

These first missed by far more than the light client had: 1.31 at 8,000 phones, 1.73 at 16,000, a late run with default settings, and no figures for the sidebar. There were three causes, and only one was the bridge's.

| cause | how we knew | change | its gain alone |
| --- | --- | --- | --- |
| The clock started while phones were still dialling their standbys. Centrifuge's clients had all connected. | A bridge had 10,200 of its 16,000 links at the start, and made 368 handshakes a second while it was timed. | `--settle` waits for the standbys. | 12.3 to 8.0 µs a delivery. Handshakes had been 27% of the profile. |
| The lab's phones filled the cores that they shared with the bridges. | They took 3.5 of six. | [Cheaper phones](lab-phones.md#cheaper-phones) | 131 to 143 µs a phone-second fell to 72 to 75. The run above had this change too. |
| At the limit of open files, a phone was refused its standby only after a whole handshake, and came back every 30 s. | With half the files and half the phones, a bridge made 600 handshakes a second, and the run never finished. | A seat's count says when it is full. While both others are, beats put standbys off. | 10 handshakes a second, and none late. Phones had also become more patient by then. |

Our first `--settle` stopped as soon as the links had not grown for 2 s. A busy moment puts standbys off for longer than that, so some runs timed handshakes again: one took 7.2 s for a delivery, and one never finished. It now waits for 99% of the links, or for 12 s without growth.

| row | µs a delivery; Centrifuge's | ratio | KB a link; Centrifuge's | slowest, s |
| --- | --- | --- | --- | --- |
| `phones`, equal batching | 7.9, 9.6, 8.6; 9.5, 9.2, 9.9 | 0.82, 1.05, 0.87 | 35.4, 30.6, 30.7; 37 | 0.76 |
| `phones`, default settings | 8.9, 9.2, 8.5; the same | 0.93, 0.99, 0.86 | 30.6, 30.8, 32.4 | 0.72 |
| `sidebar`, equal batching | 5.8, 7.1, 6.4; 11.4, 11.0, 10.4 | 0.51, 0.64, 0.62 | 28.9, 28.5, 29.4 | 0.54 |
| `sidebar`, default settings | 7.2, 7.8, 7.6; the same | 0.63, 0.71, 0.73 | 28.4, 27.6, 28.8 | 0.50 |
| `phones`, equal batching † | 14.6; 14.7 | 0.99 | 36.2; 39.7 | 3.5 |
| `phones`, default settings † | 17.8; 14.7 | 1.21 | 38.1 | 7.2 |
| `sidebar`, equal batching † | 11.0; 14.7 | 0.75 | 31.9 | 1.0 |
| `more-phones`, equal batching † | 10.3; 13.2 | 0.78 | 37.5; 36.4 | 0.72 |

The rows with † ran side by side on an otherwise idle machine of 32 cores, with the first `--settle`. The others ran in turn on six cores of a busy one. The sidebar's first two runs had the same seed.

This is where a bridge's time goes now, in percent.

| | the kernel's writes | TLS | saving | queueing and flushing | rounds and beats | reading pings | the collector and Go's scheduler |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `phones` | 39 | 10 | 13 | 12 | 6 | 6 | 11 |
| `sidebar` | 31 | 7 | 21 | 8 | 9 | 8 | 14 |

The first three columns are the floor. They are about 60% of either, which is 0.55 of Centrifuge's time for `phones` and 0.35 to 0.45 for the sidebar. So the sidebar's 0.5 would need about half of all the rest to go.
It still has 0.95 writes a phone-second against Centrifuge's 1.8, because the open channel is often a busy one, and news of the others is due every 1.6 s.

A link holds 13 KB of heap and a 2 KB stack, and the collector's slack doubles that. Go's TLS has 6 KB of it, and 3.5 KB of those are two buffers that the ClientHello has grown and that nothing can free.
`GOGC=70` took 7.5% off a bridge's memory, and added 3.7 points to the collector's share of its time. We left the default, since a bridge has memory to spare and its limit already tightens the collector when it has not.
At 16,000 nearly every link is a primary with its channels, which is why each weighs more.

## One write a tick

A home lets a channel of 100 to 999 members talk at once while that channel is cheap. But such channels have 64% of the deliveries, and each of those was a write of its own.
Holding every channel of 100 or more gave 2.48 writes a phone-second, and holding the clubs too gave 2.46. So clubs can stay instant for nothing.

Four rules ran once each on `commonhall`, with 6,000 peers and three bridges sharing four cores. That machine was too small for the storm, so every run had late deliveries.

| rule for channels of 100 to 999 | pushes written | bridges' cores | slowest, s |
| --- | --- | --- | --- |
| As before | 612,000 | 1.57 | 20.7 |
| A budget at each bridge, for channels that have 100 members at that bridge | 612,000 | 1.48 | 22.1 |
| **A budget at each bridge, for the runs that the home marks** | 416,000 | 1.45 | 20.7 |
| The marked runs always wait | 338,000 | 1.37 | 17.7 |

The third was chosen. It costs a bridge at most 1,000 writes a second more than the fourth, and keeps a small community's talk instant. The fourth is `SpendOnPush` returning false.
Its price is the median wait, which rose from about 145 to 225 ms with 8,000 phones at a bridge.
The second was a wrong guess. It did well with all phones on one bridge, and did nothing once they were spread over three.

A budget of deliveries at the home was built first ([patch](phone-costs-home-budget.patch)). A home cannot see whether relays carry a channel, so that rule held posts in a network of 900 peers whose bridges were nearly idle.
One simulated failover over 300 ms round trips then took 6.4 s, which was not traced.

## Every core

At first only the links were split among workers. Under the lock a round noted a link's number and a shared frame, and the copying, encryption and writes followed on all cores.
With that, and a cached end of each member's rights, the rounds and beats under the lock fell from 11% of the bridge's processor time to 6%. [The members were split later.](phone-workers.md)

## A relayed bridge

This hardly moved. With 5,400 peers of which 40% relay, three bridges took 0.47 cores, against 0.50 before (one run each).
A quarter of that is writes, of which two in three to peers are beats, and over a quarter is saving. The roster's timer takes 5%.
In `seat` a bridge took 0.47 cores, but there it saves far more posts than one of a large network would, and saving is most of its profile. The target of 0.2 cores for 5,200 peers has not been shown.

## What failed, and what is left

- Answering a ping in the reader's goroutine gained nothing.
- Touching the private memory of Go's TLS and sockets ahead of a batch gained about 5%, against 3% for the link's own. It needs `unsafe` and a guess at their layout ([patch](phone-costs-prefetch.patch)).
- Keeping a socket's descriptor would skip two objects. It was not tried, because a descriptor that is closed and reused would send one user's bytes to another.
- Of what is left, a third is the kernel's writes, a tenth TLS, a tenth Go's scheduler and about a sixth saving. In the bare server, io_uring took a tenth off.
- A sidebar halves the writes and cuts the bytes by 77%, but saving, pings and wake-ups stay. The model's phone has few channels, so a longer sidebar should do better.
- In the storm of `commonhall`, with 50 watched channels a phone and no limit on memory, a bridge grew by 120 to 135 KB a link. How much of that is garbage was not measured.
