# Phones, zones and one seat in the lab

The phone described here has since been replaced by the Go peer itself: see [web-peers.md](web-peers.md).

## The problem

Most members of a real community are phones on `wss://`, but every figure for peers that do not relay came from native Go peers. So the bridge's WebSocket path was never under load,
and its slow writes and large memory for each link went unseen. The lab also had no way to fail a zone, and its small traces had small audiences, for which a bridge batches far less than in a large network.

## What a phone is made of

| option | what decided it |
| --- | --- |
| The real TypeScript client, in Node | It is exact, but it checks a signature for every push and stores every message. The machine would be full of clients long before the bridges were busy. Not built. It is the reference for the check below. |
| The Go peer on a WebSocket | It needs no new logic, but it is another client. It pings every 9 s and mostly asks for no answer, where the TypeScript client pings both links every 5 s. It waits 15 s for a dial, where that client starts another after 0.5 s and gives up after 2 s. Those are the very things that decide a storm. Not built. |
| A thin client that only holds links and counts gaps | An earlier prototype did this to measure cost. It could not fail over or repeat a refused post, and five of its 59 runs missed deliveries. |
| **A Go client that shares what is the same, and copies the rest** | Chosen. It uses the product's outbox, map, chain and seal checks. Its dialler, watchdog, reads and follower follow the TypeScript client's rules. |

The price is a second copy of those rules, which must change when the TypeScript client's do. If the two clients ever reconnect by the same machine, the phone should use the Go one, and its copy should go.

The phones of a process check each seal once between them. A phone in `commonhall` would make four or five checks a second, on the lab's processors and not on its own.

## Cheaper phones

A phone took 131 to 143 µs a second, more than twice what it cost its bridge. Each one copied, decoded and hashed every push for itself, and kept an HTTP client's and a WebSocket library's buffers.
The phones of a process now look a push up by all its bytes, and share what the first has checked. One that differs anywhere is checked anew, and each phone still follows its own chain. They keep no buffer above TLS.
The two changes were measured together, at 72 to 75 µs, or up to 107 when the machine was busiest. A phone holds about 110 KB. A fifth of what is left is reading TLS, a fifth the lab's own check of each delivery, and a sixth the collector.

In two runs of the check below, these phones had the same frames and fields as the real client. One run failed on one count and the other on three: the segments sent in one phase, and the pings that fell into two others. That was not traced.

`--join-rate` used to start phones in the order of their numbers, so the whole rate fell on one process at a time. At 1,000 a second that process fell behind, its dials timed out, and most phones never joined. The order is now mixed.

## Holding it against the real client

`go run ./test/lab/phone/parity` takes 24 clients of each kind through the same phases on one shard. A relay in front of each bridge counts their frames, with the names of all fields that are set, and the kernel's segments.
These are means for one client, TypeScript first, from one run on loopback with Node 20.

| phase | connections | frames sent | frames got | segments sent | segments got |
| --- | --- | --- | --- | --- | --- |
| A first start | 3.0; 3.0 | 12.0; 12.0 | 20.2; 20.4 | 36.6; 38.0 | 33.0; 30.3 |
| Idle for 20 s | 0.0; 0.0 | 8.0; 8.0 | 20.5; 20.8 | 28.5; 28.8 | 20.5; 20.8 |
| Receiving 60 messages in 10 s | 0.0; 0.0 | 4.0; 4.0 | 74.5; 74.2 | 68.0; 67.5 | 64.5; 64.2 |
| A post, and a channel's newest | 0.0; 0.0 | 4.0; 4.0 | 9.0; 9.4 | 12.0; 12.9 | 12.0; 12.4 |
| The primary's link closes | 1.0; 1.0 | 10.0; 10.0 | 24.0; 24.1 | 34.0; 34.5 | 26.0; 27.1 |
| The primary falls silent | 1.0; 1.0 | 16.0; 16.0 | 34.0; 34.0 | 38.0; 37.1 | 31.3; 30.1 |
| A return to 60 messages | 2.0; 2.0 | 10.0; 11.0 | 16.3; 16.3 | 34.0; 35.2 | 37.8; 37.0 |
| No dial is answered for 20 s | 25.0; 25.1 | 0.0; 0.0 | 0.0; 0.0 | 102.7; 103.3 | 50.7; 50.9 |

The first run already had the same kinds of frame with the same fields. It showed three other things:

- A phone sent 2.7 segments too many for each connection (44.7 against 36.6 in a first start), since it wrote every frame by itself. Writing a whole burst at once went too far: the bridge then sent 27.2 segments against 32.7.
  The phone now writes a burst's first frame alone and the rest together, and sends the end of the TLS handshake with its request. That is fitted to Node's counts. A browser was not measured.
- The real client gives credit for two of a return's three pages, and the phone for all three. Giving credit once for each WebSocket message matched that, but gave none in a failover, where the real client gives three.
  The phone gives it for each page, and the check allows one credit of difference in a return.
- Two differences were the check's own: a post raced the failover, and the quicker client won. It now waits 300 ms between them.

One difference remains. In a return the real client sent 29 to 38 segments in different runs, and the phone 28 to 35. Three runs in a row failed on that, by up to 26%. Counting segments with data apart gave 10.0 and 10.2,
so the difference is all in the kernel's bare acknowledgments, probably because the two read at different speeds. The check now holds segments with data to the usual bound, and allows 30% on that one total.
**So the lab may show up to a quarter too few packets towards a bridge during a catch-up.**

The check does notice a change of rules. When the phone already marked a quick return as urgent and the client did not yet, it failed on exactly that field.

Other counts must agree to within 12% and 0.4 for a client, and a failover's time to within 0.2 s. The check is a command and not a test, because it takes 100 s and holds two runtimes to real time.

## Zones

A map gets zones only if the trace names one, or with `--zones`. Giving every map zones would change where older traces' shards sit, and with four bridges it would seat two of them in every shard.
For that reason the scenarios with zones round the bridges up to a multiple of three.

## One seat of the million

A bridge makes a channel wait for a round by the size of its audience, which it counts. A cut of 2,600 peers has audiences 400 times too small.

| option | writes a peer-second |
| --- | --- |
| The real million, measured earlier | 3.2 |
| The scaled model, 2,000 peers | 6.1 to 6.4 |
| An earlier prototype: the audience in each channel's name, every peer forced onto one bridge, and a second shard for the rest of the network. It needed switches in the feed, the roster and the peer. | 3.38 |
| **`audience` lines, which the lab hands to its bridges** | 3.25 to 3.38 |

The chosen way needs one hook in the product, `AssumeAudiences`, which changes only which messages wait. Raising the counts that bridges report to each other would have needed none in the feed,
but homes throttle by those counts too. Stand-ins send some 870 posts a second for the members who were cut. Their packets and processor time are left out of the figures for peers.
The three bridges each serve a third of the seat and save all those posts, so their costs here are not those of a bridge in the million.

## Against Centrifuge

The aim is one bridge with 8,000 primaries and 8,000 standbys, against one Centrifuge server with 8,000 clients. Spreading 8,000 phones over three bridges counts a bridge's fixed costs three times:
the prototype measured 30.4 µs a delivery that way, against 26.1. Pinning them to one bridge needs phones that ignore its requests to move. So Shardline plays three copies of each phone,
which gives every bridge that load with no special client, and needs three times the machine.

## The base

These are from d769400, before any work on speed, and before phones learned to wait for a beat before they dial a first standby. Everything ran on four cores of a 32-core AMD EPYC virtual machine, over loopback with no added delay or loss, with TLS, signatures, grants and fsync on.
**The machine was shared:** other work kept its load average between 17 and 68, and could run on the same cores. Counts repeat well, but processor times and the slowest waits are noisy. Each cell has seeds 1, 2 and 3 in that order.
**No run lost, repeated or misordered a message,** and none of the twelve below had a post refused.

`trace --scenario commonhall --peers 2000`, played with `--peers-per-process 400`: 1,600 phones, 4 shards on 6 bridges, 180 s, and 2.5 million deliveries. No channel is watched, since the product cannot do that yet.

| | |
| --- | --- |
| Late deliveries | 0; **191**; 0 |
| Cold start, s; dials of bridges for each peer | 5.3; 7.6; 7.9, with 5.8; 7.1; 6.9 |
| Slowest in calm, s | 0.47; 0.47; 0.47 |
| Calm, under 100 members: p50; p99, ms | 4.5; 5.1; 6.4, and 33; 35; 37 |
| Slowest when the zone freezes, s | 2.0; 2.1; 2.0 |
| A fifth return: slowest; all caught up, s | 1.4; 2.7; 1.8, and 1.4; 1.8; 1.7 |
| Four in five return: slowest; all caught up, s | 2.9; **5.4**; 3.9, and 2.7; 5.3; 3.8 |
| Slowest between peers that never left, s | 1.1; 1.6; 2.2 |
| Most handshakes in one second, on all bridges | 2,420; 2,644; 2,453 |
| A channel's newest 50: p50, ms; slowest, s | 2.5; 2.6; 3.0, and 2.2; 4.6; 3.0 |
| A bridge in calm: cores; µs a delivery | 0.16; 0.18; 0.21, and 69; 78; 90 |
| Its writes to peers a second | 1,597; 1,640; 1,618. Of those about 1,365 are pushes, 114 answers to pings, 93 beats and 22 acks. |
| Its resent segments a second, over the run | 1.9; 2.3; 2.3 |

One run with 4,000 peers (seed 4, 130 s) was more than four cores carry. It was calm at 0.55 s, but the fifth's return filled the processors: up to 4,336 handshakes a second, 249,052 late deliveries, the slowest at 27 s,
236 refusals, and 140 attempts with no answer in 13 s. The phones' own handshakes ran on the same cores, so that is no measure of the bridges alone.

`trace --scenario zone-frozen --peers 2000`: 4 shards on 6 bridges, 60 s, and 830,000 deliveries.

| | native peers, 100 a process | `--phones 0.8`, 400 a process |
| --- | --- | --- |
| Slowest, s | 1.1; 1.5; 1.3 | 1.9; 2.1; **16.0** |
| Late deliveries | 0; 0; 0 | 0; 0; **445** |
| Cold start, s | 2.1; 2.0; 2.6 | 5.4; 8.7; 7.8 |
| Its dials of bridges for each peer | 3.0; 3.0; 3.0 | 5.6; 7.7; 7.1 |
| A bridge in calm: cores | 0.11; 0.12; 0.15 | 0.17; 0.19; 0.17 |
| Its writes to peers a second | 513; 522; 535 | 1,684; 1,780; 1,696 |
| Carried by peers | 90; 90; 88% | 15; 14; 12% |

The 16 s led to [a fault in the TypeScript client](bugs/phones-standby-without-pass.md). With that mended, the same three traces gave 1.5, 1.6 and 2.8 s, with none late.

`trace --scenario seat`, played with `--peers-per-process 100`: 2,535 peers and 65 stand-ins, 60 s, and a million deliveries.

| | |
| --- | --- |
| A peer-second: µs; writes; signature checks | 303; 309; 352, and 3.29; 3.25; 3.38, and 1.14; 1.15; 1.14 |
| All deliveries: p50; p99; slowest, ms | 221; 217; 221, and 451; 434; 434, and 656; 570; 535 |
| Under 100 members: p50; p99, ms | 3.3; 3.4; 5.2, and 55; 45; 40 |
| Carried by peers | 86; 85; 85% |

`go -C test/baselines run . --rows phones --scale 0.25`: 2,000 phones for each server, for 10 s, the two systems in turn. Here the three runs are sorted. The full size, 8,000 for each, does not fit four cores and was not run.

| | µs a delivery | KB a link | bytes a delivery | p50, ms | slowest, ms |
| --- | --- | --- | --- | --- | --- |
| Shardline | 38.4; 39.1; 39.5 | 89; 90; 92 | 1,250; 1,260; 1,270 | 35; 36; 41 | 480; 632; 656 |
| Centrifuge | 16.4; 17.3; 18.3 | 44; 44; 50 | 1,020; 1,040; 1,050 | 241; 242; 248 | 427; 428; 429 |

Its last line was `{"cpu_ratio":2.26,"kb_per_link":90.1}`. The prototype's thin client had found 2.2 and 96 with 8,000 phones.
