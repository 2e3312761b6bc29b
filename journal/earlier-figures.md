# Figures of earlier builds

These tables stood in [the manual](../docs/performance.md) up to 952d81c0, which is what "the release" means in them. Bold figures missed their targets.

## A thirty-second across regions

These runs have 31,250 peers on twelve real four-core hosts, and six bridges on hosts of their own. Three regions are 70 ms apart, and lose 0.3% of their packets each way.
The traces are `shardline-lab trace --peers 31250 --shards 4 --bridges 6`, with `--scenario million --duration 90s` and seeds 3201 to 3203, or with `--scenario commonhall`. They are played with `--zones --peers-per-process 500`.
Hosts differ much in speed, and each column ran on one set of them. Times are the slowest, in seconds.

| `million` | three-core bridges | the same, at dae0e10c | two-core bridges, at dae0e10c | target |
| --- | --- | --- | --- | --- |
| Late, of 20 million deliveries | **52, 666** | **128, 8,858, 578** | **9,919, 12,305, 72,831** | 0 |
| Cold start | **12.5, 13.5** | **13.2, 13.7, 14.0** | **18.0, 19.9, 19.2** | 12 |
| A bridge is killed | 1.9, 2.0 | **2.5, 2.1,** 1.8 | **2.1, 2.5, 6.1** | 2 |
| One is frozen | **4.7,** 2.2 | 2.5, 2.2, 2.1 | **9.3, 9.3, 9.7** | 2.5 |
| A fifth return | **5.3, 6.4** | **9.0, 6.9, 6.3** | **5.5,** 4.4, **5.5** | 5 |
| Those who stayed, meanwhile | **4.2, 5.3** | **4.3, 5.2, 4.9** | **4.0,** 3.5, **4.0** | 3.5 |
| All are caught up | 8.5, 10.2 | 10.2, 10.9, 8.7 | **15.5, 15.4,** 12.5 | 15 |

No send was refused. The build dae0e10c had [one more rule](senders-reserve.md) than the release. On the two-core hosts, 0.8.0 took 8.8 s in the freeze and 6.7 s in the return.

| `commonhall`, on three-core bridges | at 96d63661 | at dae0e10c | 0.8.0, with a shorter calm | target |
| --- | --- | --- | --- | --- |
| Late deliveries and heads | **21,763** of 39 million | **31,920** of 39 million | 1.8 of 31 million | 0 |
| Refused sends | 0 | 0 | 2,534 | 0 |
| Bridges' hosts in calm | 63% busy | 72% | 74% | |
| Cold start | **14.7** | **17.3** | 27.3 | 12 |
| A zone is frozen | **3.5** | **5.5** | 16.1 | 3 |
| A fifth return | **11.2** | **11.5** | 12.7 | 5 |
| Four in five return; those who stayed | **13.7;** 2.5 | **18.3;** 2.1 | 47; 2.7 | 5; 3.5 |
| All are caught up | 14.4 | 17.9 | 47 | 30 |

The report's slowest figure for the first two is about 30 s, because it counts a late returner's wait from a post that was made during its 20 s away.
**On two-core bridges `commonhall` collapsed.** Their hosts were 86% busy in calm, and after the zone's freeze deliveries took up to 209 s. [The journal](thirty-second.md) has every run.

## Crowds on the rig

[`shardline-lab rig`](../docs/testing.md#hosts-that-are-nearly-full) plays 4,500 peers on three bridges that are about 80% full. Five rigs ran side by side, on six cores each.
These are seeds 5400 to 5402, with 76a08a6 in turn with 0.7.0. Other work took up to a third of the machine during the runs of 0.7.0, and up to a tenth during the others.

| case; what is short | the slowest delivery, s | 0.7.0 |
| --- | --- | --- |
| `storm`; packets | 3.3, 3.4, 3.4 | 65, 38, 49 |
| `failover`; packets | 3.9, 3.3, 3.4 | 44, 34, 33 |
| `freeze`; processor time, across regions | 3.8, 3.7, **5.7** | did not end, 24, 26 |
| `calm`; packets, across regions | 2.2, 1.5, 1.6 | 29, 23, 20 |
| `choke`. **It was steady 13 to 16 s after its end,** against a target of 10, with 1,300 to 2,600 refusals | 28, 15, 17 | 46, 36, 35 |

These are seeds 5300 to 5302 at 0a805ec, on a quieter machine. "Phones" is `--phones 0.8 --regions --last-mile 200ms --bridge-packets 9000`.

| case; what is short | the slowest delivery, s |
| --- | --- |
| `storm`; processor time, across regions | 4.0, 3.0, 2.9, **with 4 refusals** |
| `storm`; packets, with phones | **5.3,** 4.7, 3.9 |
| `failover`; packets, across regions; with phones | 3.7, 3.4, 3.9; 2.4, 2.5, 2.3 |
| `failover`; processor time, across regions | 2.1, 2.2, 1.8 |
| `weak-host`; packets | **5.3, 5.6, 5.5** |
| `weak-host`; processor time | **5.2,** 4.1, 4.3 |

In the storms, those who stayed waited 1.8 to 3.0 s, and all had caught up after 4.8 to 7.6 s. A cold start took 4 to 7 s, or 9 to 12 s where bridges lack processor time, against 10 to 14 s for 0.7.0. With phones it took 10 to 19 s.
In single runs on a busy machine, **`freeze`, short of packets, took 10.5 s, and an earlier build took 34.5 s across regions.**

## Phones against Centrifuge

These are the [baselines'](../docs/testing.md#baselines) rows. Each is three runs in turn, on six cores of a busy machine, except that 16,000 phones ran once, on an idle one. The servers shared their cores with their clients.
[The journal](phone-costs.md) has the floor and the worse runs.

| row | a delivery's CPU; Centrifuge's | ratio | KB a link | targets |
| --- | --- | --- | --- | --- |
| 8,000 phones a bridge, equal batching | 7.9–9.6; 9.2–9.9 µs | 0.82, **1.05,** 0.87 | **30.6–35.4** | 1.0; 30 KB |
| The same with default settings | 8.5–9.2; 9.2–9.9 | 0.93, 0.99, 0.86 | **30.6–32.4** | |
| 16,000 phones, equal batching | 10.3; 13.2 | **0.78** | **37.5** | 0.75 |
| A sidebar, equal batching | 5.8–7.1; 10.4–11.4 | **0.51, 0.64, 0.62** | 28.5–29.4 | 0.5 |

[A later section](#phones-at-one-bridge) says how many phones bridges carry through a failover.

## Real machines

| | the stand-in | an eighth | the million | target |
| --- | --- | --- | --- | --- |
| Peers; bridges; cores | 50,000; 12; 292 | 125,000; 24; 256 | 1,000,000; 192; 2,048 | |
| `--scenario`; commit | `stand-in`; e0d0e3b | `bridge-frozen`; 37b54d8 | `million`; 5a688c0 | |
| Deliveries | 21 million | 39 million | 906 million | |
| Over 5 s | 0 | 0 | **4.3 million** | 0 |
| Refusals; sends with no answer in 13 s | **6**; 0 | 0; 0 | **35; 12** | 0 |
| Cold start; dials a peer | 14.7 s; 3.0 | **18.8 s; 3.1** | **27.7 s; 3.3** | 15 s, or 20 for the million; 3 |
| The largest shard | 3,900 | 8,643 | 9,625 | 10,000 |
| Calm, under 100 members: p50; p99 | 18; 55 ms | 30; **360** | **36; 410** | 30; 150 |
| Calm, under 1,000: p99 | **320 ms** | **606** | **508** | 300 |
| Calm, the largest: p99 | 459 ms | **1,016** | **868** | 500 |
| Calm: the slowest | 0.8 s | **4.1 s** | **28.5 s** | 1 s |
| Calm: the ack's p99 | 52 ms | **352** | **344** | 100 |
| A bridge is killed | 1.2 s, by real power loss | | **2.0 s** | 1.5 s |
| A bridge is frozen | 1.9 s | **3.0 s** | **2.4 s** | 2 s |
| A fifth leave: the slowest | **3.1 s**, by a real partition | | **7.1 s** | 3 s |
| They return: the slowest | 4.2 s | | **22.7 s** | 5 s |
| The same between peers that stayed | 2.4 s | | **9.4 s** | 3 s |
| All are caught up | 6.0 s | | **23.0 s** | 15 s |
| A join is live: p99 of the whole run | 0.5 s | | **3.7 s** | 1 s |
| Calm: a peer's writes; segments a second | **3.1; 6.3** | **3.4; 6.8** | **3.2; 6.4** | 2.5; 6 |
| Idle: its segments | **1.6** | **2.3** | **1.9** | 1 |
| Calm: CPU a delivery | 145 µs | **78** | 67 | 35 in the eighth |
| Calm: a bridge's cores; its writes to bridges | 0.30; 493 | 0.38; 577 | **0.43; 1,122** | 0.25; 1,000 |
| Calm: bridges' hosts; peers' hosts busy | 35; 42% | 47; 72% | **54; 69%** | 35; 50% |
| Idle: bridges' hosts busy | 28% | 36% | **33%** | 15% |
| Carried by peers in the whole run; copies a delivery | **92%**; 1.010 | 96%; 1.006 | **91%**; 1.026 | 95%; 1.05 |

The eighth's worst host was 88% busy, and the million's 90% in calm. Each has its run's slowest delivery. The million ran before a starved peer could [rest](../docs/architecture.md#gossip), and before the last changes to the budget for all channels.

The million's waits by the second of the post, as median (blue), p99 (purple) and slowest (orange):

![The million's slowest wait passes 5 s in the first 40 s, on one host, and again when a fifth of the peers leave and return](million.svg)

### More runs

| run | measured | target |
| --- | --- | --- |
| The stand-in's machines, `mixed` seeds 7301 and 7302 (e0d0e3b) | None late; the slowest 2.9 and 1.6 s | 3 s: met |
| The same, ten times the posts everywhere (e0d0e3b) | 23,886 refusals of 48,556 sends; the slowest 4.7 s | met |
| Thirty times (e0d0e3b) | **2.7 of 38 million late, by up to 25 s;** none unanswered; steady 3 s after | on time or refused |
| Ten; thirty times in the town square alone (37b54d8) | The slowest 0.9; 2.7 s | met |
| The eighth with a real partition of a fifth for 20 s, three times (37b54d8) | **176,454, 301 and 687 late, by up to 15, 6.7 and 7.2 s.** The first was healed 2 s late. Those who stayed: a p99 of **1.2–1.4 s** from 5 s after the cut | none late; p99 1 s |
| The eighth on eight-core hosts, `bridge-frozen` (e0d0e3b) | **6.1 of 39 million late, by up to 56 s** | none late |
| 27,000 peers, two of whose twelve hosts have half the cores; the `million` script, twice | **1.5% late, by up to 23 and 36 s; 19 and 38 sends unanswered** | none late |
| `slice-frozen` (6ed9032) | **133,214 late, by up to 12.9 s; caught up in 15.2 s** | none; 15 s |
| One shard of 10,000, `shard-faults`, twice (release 0.2.0) | The slowest 0.84 and 1.15 s | 2 s: met |
| The [audit](../docs/testing.md#the-audit) on seven machines: power loss on one bridge and on all, a freeze, two cuts, an emptied disk (e0d0e3b) | Every promise held over 1.9 million deliveries; the slowest 3.2 s | met |

## One machine

`shardline-lab run` at 3269975, and `shardline-lab floors` for the bare relay. `full-shard` has `--warm-up 20s`. 0.1.0's figure is the median.

| measure | measured | 0.1.0 | target |
| --- | --- | --- | --- |
| CPU a delivery: 2,000 processes; `full-shard`, packed | 220–233; 132–139 µs | 287; 205 | |
| A peer's CPU against the bare relay, the same two | **4.2; 4.9 times** | 5.6; 8.0 | 1.5 |
| A join's CPU, peers and bridges together, on a busy machine (0.2.0) | **8.6–15 ms** | | 7 |
| 10,000 peers join | 3.5–3.7 s | 11.2 | |
| `full-shard`, p99: 10 to 99 members; under 1,000; larger | 32–34; **401–410**; 410 ms | 33; 37; 43 | 150; 300; 500 |
| Over 80 ms round trips without loss: the first two; the slowest | 336–344; **705**; 719–749 ms | 352; 393; 457 | 550; 700; 2,000, with 1% loss |
| A bridge is killed | 0.44–0.45 s | 0.15 | 1.5 |
| A bridge is frozen, with 2,000 processes | 1.04–1.17 s | 1.29 | 2 |
| The same with 10,000 packed, 5 s after they joined (05c9350) | **1.63–2.14 s** | | 2 |
| The same with 1,000 peers, over 300 ms round trips | 3.0–3.3 s | 3.4 | 5 |
| 30% of relays are frozen | 1.83–1.84 s | 1.48 | 3 |
| Carried by peers in `full-shard` | **94%** | 94 | 95 |
| The same with 2,000 peers, a tenth of them reachable | **59–69%** | 48 | 80 |

Large channels wait for a round, which is the price of fewer packets. `--tick-ms` sets that wait.

These ran on a busy machine, most of them once, and some with release 0.2.0.

| measure | measured | target |
| --- | --- | --- |
| Three bridges on one core, offered ten times what they take (0.8.0, three runs) | The slowest 4.0, 4.6 and **5.1 s**; none unknown | 5 s |
| The same bridges, with 3,000 peers and thirty times the posts; beside two busy loops | 3.2 to 4.1 s, and once **9.3 s**; **7.9 to 18.4 s** | 5 s |
| One user's 50 devices join 2,000 channels each; ask for heads | Others wait 0.7; 0.2 s | 1 s: met |
| 22,500 peers start at once on three bridges; over WebSockets | 17.4 s; 27 s, with **3.5; 3.1** dials each | 30 s; 3 |
| 6,000 return to three bridges on one core, twice | 2.0 and 2.1 s for those who stayed; caught up in 85–92 s | 2.5 s: met |
| 900 peers after their three bridges were killed and restarted in turn | No seat has over half within 57 s | 2 min: met |
| A revocation stops a user who posts 200 times a second | 54 ms | 2 s: met |
| A deletion is heard; is off the disks, with a bridge killed | 16 ms; 2.2 s | 5 s; 5 min: met |
| A tail at 3,000 posts a second: p99; its catch-up | 210 ms; 220,000 a second | 5 s; 30,000: met |
| `export`, on four cores | **313,000–375,000 a second** | history's 489,000–540,000 |
| A phone wakes, over 80 ms round trips | 283–888 ms in 14 wakes | 1 s: met |
| An app starts after two days, over 80 ms: 200 counts with previews, and the open channel's newest 50 (`npm run bench:away`) | 0.37–0.40 s, or 0.48–0.62 s in a browser that is slowed four times | 1 s: met |
| It then fetches 146 MB of JSON chat over 100 Mbit/s | 5.9 s in 68 MB, with the link 94% busy. Slowed four times: **13–16 s, or 75–92% of the link's rate** | 90% of the link |
| A sidebar of 200 channels at 30 posts a second: watched; with previews of 160 bytes; of 40; subscribed (`npm run bench:watch`) | 1.4; **10.4–10.9; 4.3;** 150–156 MB an hour | 3 MB: met without previews |
| The heads of 1,500 direct messages, over 1 Mbit/s and 100 ms | 1.2–1.6 s | 3 s: met |

**Simulated,** with 600 peers, new `mixed` seeds and TCP as before Linux 6.15: **12 of 500** runs were late at 2 ms (7.7 s), and **108 of 500** at 300 ms (9.1 s). The target is none.

## Releases compared

The figures from real machines, and most from one machine, are of 0.3.0 or earlier. Here each later release has three runs in turn with 0.3.0, whose own figure is in brackets, on one quiet machine with 32 cores.

| measure | 0.4.0 (681a807) | 0.5.0 (c8fb2b5) | 0.6.0 (5d12d90) |
| --- | --- | --- | --- |
| `shardline-lab trace --peers 2000 --seed 5 --duration 20s`: CPU a delivery | 228–253 µs (222–286) | 231–232 µs (213–259) | 223–237 µs (218–252) |
| Its deliveries' p99 | 418–426 ms (418) | 418–426 ms for both | 418–426 ms for both |
| Its acks' p99, with nothing late, lost or refused | 5.6–7.3 ms (5.5–9.5) | | |
| `BenchmarkSaveFlatOut` with 300,000 sends: saved a second | 36,000–39,800 (41,400–45,400) | 37,900–38,600 (43,000–46,700) | 38,100–39,800 (42,700–45,600) |

0.7.0 ran in turn with 0.6.0 (68a5d0a). Its mends cost nothing that these runs can tell from the noise.
The lab's three runs were at 41373be, on a machine whose host was busy, so they would hide a cost of a fifth.

| measure | 0.7.0 | 0.6.0 |
| --- | --- | --- |
| That trace: CPU a delivery | 269–370 µs | 299–345 µs |
| Its deliveries' p99; the slowest | 418–426; 439–455 ms | 418–434; 448–492 ms |
| Its acks' p99 | 13–49 ms | 16–58 ms |
| Saved a second, flat out, beside those runs | 20,400–31,800 | 24,900–35,500 |
| The same on a quiet host, six runs at fab6a26 | 37,300–40,100 | 35,200–39,500 |

## Against other systems

`go -C test/baselines run .` at 5a688c0, three runs on one machine whose host was busy; [baselines](../docs/testing.md#baselines) has the method. A ratio is of the medians.

| measure | Shardline | the other | ratio | target |
| --- | --- | --- | --- | --- |
| CPU a delivery, against GossipSub | 66–70 µs | 1,139–1,301 | 1/19 | 1/12: met |
| Bytes a delivery | 1,159–1,177 | 8,410–9,069 | 1/7.3 | 1/6: met |
| The p99 of that run, in which only Shardline batches | 401–442 ms | 21–31 | | behind |
| Server CPU a delivery, against Centrifuge | 19.7–20.6 µs | 14.3–15.9 | **1.31** | 1/2 |
| Server bytes a delivery | 38–41 | 1,041–1,060 | 1/26 | 1/10: met |
| Server CPU when every client is a leaf | 23.9–30.9 µs | 14.3–15.9 | **1.98** | 1 |

The rows against JetStream ran once at cd45af48, on a quiet machine, in turn with 0.8.0. JetStream's figure is the better of its two set-ups. [The journal](save-path.md) traces the misses.

| measure | Shardline | 0.8.0 | JetStream | target |
| --- | --- | --- | --- | --- |
| The ack's p99 at 3,000 posts a second | **14.7 ms** | 12.3 | 14.8 | 10 ms |
| The servers' CPU for one of those posts | **1,016 µs** | | 860 | 400 |
| Highest saved rate | **57,900 a second** | 47,200 | 59,100 | twice JetStream's |
| Catch-up of 200,000 messages | **496 MB/s** | 530 | 319 | twice JetStream's |

## Features

`go test ./test/e2e -run '^$' -bench NAME` at 5a688c0, on four cores of a busy machine, in turn with 0.1.0. The first row has eight runs, and the others three.

| measure | measured | 0.1.0 | target |
| --- | --- | --- | --- |
| `History` of 100,000 texts: Go; HTTP; the command line | 222–409; 291–560; 306–660 ms | 208–406; 291–515; 283–723 | |
| The same of 50 | 2.3–2.6; 2.1–2.4; 13–15 ms | 1.2–1.7; 1.6–3.0; 12–17 | |
| `Screenful`: the newest 50 of 20 channels, over 80 ms round trips | 336–346 ms | 338–343 | 420 ms: met |
| `PeerProcess`: resident size of `shardline-peer`; of `shardline peer`, which also holds the bridge | 16–17; **28–30 MB** | 16–17; 27–28 | 20 MB |
| Its idle CPU | 222–310 µs a second | 385–453 | |
| `RollingRestart`: its length; the slowest delivery | 8.5–9.4 s; 397–438 ms | 6.5–6.8; 61–100 | 1 s: met |

## Native peers before 0.9.0

Times are the slowest delivery, in seconds, unless a row says otherwise.

| | `million` | `million`, in regions | `stand-in` | `million` | target |
| --- | --- | --- | --- | --- | --- |
| Peers; shards; bridges | 31,250; 4; 6 | 31,250; 4; 6 | 50,000; 16; 12 | 125,000; 16; 24 | |
| Commit | 1e531424 | 1e531424 | 870b0830 | 44852497 | |
| Deliveries | 20 million | 20 million | 21 million | 114 million | |
| Late | 0, 0 | **1,** 0 | 0 | **7,845** | 0 |
| Sends refused at first | 0, 0 | 0, 0 | **39** | 0 | 0 |
| All peers have started | 10.3, 11.9 | 11.5, 11.3 | 13.2 | 15.4 | 12 for 31,250 |
| No fault | **1.4, 1.8** | **1.7,** 1.4 | **1.03** | **2.5** | 1 |
| A bridge is killed | 1.4, **1.9** | 1.9, **2.1** | 1.0 | **2.1** | 1.5 |
| A bridge is frozen | **2.9, 3.0** | **5.06, 3.2** | **2.3** | **2.1** | 2 |
| A fifth leave | 1.8, 1.3 | 2.7, 2.0 | **3.9** | 2.4 | 3 |
| They return | 4.9, 3.7 | 3.4, 3.9 | 4.5 | **7.5** | 5 |
| Those who stayed, meanwhile | **3.6, 3.3** | 3.1, 3.3 | 2.5 | **5.05** | 3 |
| All have caught up | 8.5, 9.8 | 9.5, 9.7 | 4.4 | 10.1 | 15 |
| No fault, under 100 members: median, ms | 24, 27 | | 16 | 22 | 30 |
| The same: p99, ms | **250, 205** | | 53 | **279** | 150 |
| No fault, 1,000 members or more: p99, ms | **655, 606** | | 467 | **672** | 550 |
| No fault: a bridge's cores | **0.57, 0.57** | **0.63, 0.57** | **0.40** | **0.45** | 0.2 |
| Deliveries that peers carried | 90, 91% | **81, 82%** | 94% | 93% | 90% |

Across regions, each target for a delivery but the 5 s is 0.5 s longer. Relays also take about a minute to be found
there. After that warm-up, peers have carried 94%.

The 125,000 peers also ran with real faults. A zone's eight bridges were cut off for 20 s, and later lost power and
restarted. The cut took **7.5 s,** and made **242** of 140 million deliveries late, all on two full hosts of peers. The
power loss took 3.2 s, and nothing was refused.

On two-core bridges in regions, whose hosts were 82% busy before any fault, the freeze took **10.1 s,** and **27** sends
were refused.

The last run of a million peers used release 0.3.0. It lost none of 906 million deliveries, but **0.5% were late, by up
to 28 s.** [The journal](ten-million.md) says which costs grow faster than the peers, and what ten million
would need.

## Phones before 0.9.0

This is `commonhall` in regions at 870b0830, with 31,250 peers, 4 shards and 6 bridges. Each run had its own hosts. That
build has [one rule](lock-convoy.md#phones-with-no-standby) more than f05bfba8, which made no difference.

| | three traces | with `--markers 30s --typing` | target |
| --- | --- | --- | --- |
| Late deliveries and heads, beside 40 million deliveries | **198, 545, 311** | **217,087** | 0 |
| Sends refused; with an unknown outcome | **4,** 0, 0; none | **1,227; 69** | 0 |
| All peers have started | **17.9, 18.0, 17.5** | **16.4** | 12 |
| How busy the bridges' hosts are, with no fault | 63, 56, 56% | 76% | |
| A zone is frozen | **6.2, 6.3, 6.1** | **60** | 3 |
| A fifth return | 4.99, 3.0, 3.1 | **8.8** | 5 |
| They have caught up | 12.0, 10.3, 11.0 | 12.0 | 15 |
| Four in five return | 3.5, 3.4, 3.3 | **8.1** | 5 |
| They have caught up | 20.9, 16.6, 16.6 | **32.6** | 30 |

About 2,000 phones in each of the first three runs were dropped again while they still waited to connect. The lab
[counts such phones as away](cut-short-returns.md). Otherwise, another 100,000 to 160,000 deliveries and
heads in each run would be late.

## Crowds on a small network

This is `commonhall` without markers and typing, on three bridges, with development builds of 0.10.0. On one machine it has
7,500 peers, one core for each bridge and 70 ms round trips, and plays only the two returns. In regions it has 15,625
peers. Times are the slowest, in seconds. A return that the next absence cuts short counts for as long as it had waited.

| | one machine | regions | regions, with much stolen time | target |
| --- | --- | --- | --- | --- |
| Commit | 1a74d8ab | a5bbb3b1 | bcb7b515 | |
| Most stolen from a bridge's host | 0% | 26, 7% | 29, 21% | |
| A fifth is back | 3.1, 3.2, 2.9 | **6.3,** 4.4 | **6.6, 7.3** | 4 |
| Four in five are back | **5.9, 5.04, 5.2** | **7.7, 8.2** | **11.1, 14.1** | 5 |
| Deliveries between those who stayed | 1.9, 1.9, 1.8 | 2.8, 3.0 | **3.6,** 3.0 | 3 |
| A read of the newest 50 | **5.3, 4.5, 4.5** | **6.8, 7.2** | **9.5, 12.6** | 3 |
| Late deliveries and heads | 0, **2,** 0 | 0, **1** | **82, 43** | 0 |

A phone's return costs a bridge **0.85 to 0.98 ms** in `BenchmarkReturn`, against a target of 0.7.
[The journal](returns-on-real-hosts.md) has every run, and where the time goes.

## Slow machines

These are from [the rig](../docs/testing.md#hosts-that-are-nearly-full), with `--regions --short-of processor`, on three seeds.
Commit 78637748 is a build of 0.10.0.

| the slowest delivery, in seconds | 0.9.0 | 78637748 | target |
| --- | --- | --- | --- |
| One bridge has a third of the processor time that it needs | **9.3,** 3.5, **10.7** | 3.5, 2.8, 3.1 | 5 |
| One bridge loses 12% of its packets | 3.8, 3.0, 3.1 | 3.0, 2.2, 2.0 | 5 |

From 10 s after either fault, the slowest took 1.2 to 1.5 s. These harder cases are from three other seeds:

| the slowest delivery, in seconds | 0.10.0 | c1f8114d | target |
| --- | --- | --- | --- |
| A bridge freezes while another loses 60% of its time | **12.6, 6.0, 5.7** | 4.0, 4.0, 3.9 | 5 |
| A bridge freezes, and each has only 0.47 cores | 4.7, 5.0, **7.9** | **5.8,** 3.3, 5.0 | 5 |
| The rig's `choke` | **27.0, 19.7, 25.1** | **14.6, 13.4, 12.6** | 5 |

A freeze beside a bridge that cannot carry even its own share takes **9 to 13 s.**
[The journal](weak-bridges.md) has the causes.

## Apps and saving before 0.9.0

These ran on one busy machine, most of them once.

| measure | measured |
| --- | --- |
| An app starts after two days, over 80 ms round trips, and shows 200 unread counts and 50 messages | 0.4 s |
| It then fetches 146 MB of chat over 100 Mbit/s | 5.9 s |
| A sidebar of 200 channels at 30 posts a second: watched; subscribed | 1.4; about 150 MB an hour |
| A revocation stops a user who posts 200 times a second | 54 ms |
| A deleted post is off the disks | 2.2 s |
| The slowest delivery in a rolling restart | 0.44 s |

A build from before 0.9.0 caught up at 503 to 587 MB/s, and JetStream at 272 to 327.

## Phones at one bridge

The first three rows were [measured](polled-links.md) on loopback, and all but the first with releases before 0.11.0. Italics are arithmetic.

| phones at the bridge | cores used | memory | egress | writes a second |
| --- | --- | --- | --- | --- |
| 8,000, and as many standbys | 0.4 to 0.6 | 0.35 GB | 69 MB/s | 9,000 |
| The same, with one channel open and the others watched | 0.3 to 0.6 | 0.6 GB | 16 MB/s | 7,600 to 8,400 |
| 16,000, and hardly any standbys | 1.1 | *0.7 GB* | *130 MB/s* | *28,000* |
| 4,200, and 1,000 other peers, on real hosts | 0.7 to 0.8 | Up to 1.4 GB | 38 MB/s | 5,900 |

The last row's hosts had three cores each, were in three regions, and were 56 to 63% busy. Each phone watched 50 more
channels, and 1% of the phones reconnected every second. The memory is the peak while many reconnected at once.
With one core each, three bridges have carried 21,000 phones through one bridge's freeze on time, and were late with 24,000.

## Real machines with 0.11.0

The method is that of [the manual](../docs/performance.md#on-real-machines). This is `million`.

| peers | 31,250 | 125,000 | 1,000,000 | target |
| --- | --- | --- | --- | --- |
| Shards; bridges | 4; 6 | 16; 24 | 128; 192 | |
| Commit | e28c2637 | e77254f4 | 5d8826b0 | |
| Most stolen from a host: of a bridge; of peers | 7; 20% | 28; 46% | 62; 60% | |
| Deliveries | 29 million | 113 million | 911 million | |
| Late deliveries | 0 | **20,853** | **9,304,440** | 0 |
| Attempts that were refused | 0 | 0 | **6,937** | 0 |
| All peers have started | 11.5 | **23** | **76** | 12 to 20, by size |
| Before the first fault | 1.8 | 3.2 | **353** | 5 |
| A bridge is killed | 1.3 | **3.1** | **293** | 1.5 |
| A bridge is frozen | 1.7 | **2.8** | **279** | 2 |
| A fifth of the peers return after 20 s | 2.9 | **9.9** | **246** | 5 |
| They have all caught up | 3.0 | **13.6** | **246** | 4 |
| Without faults: the cores that a bridge uses | **0.29** | **0.41** | **0.51** | 0.25 |
| Without faults: how busy its host is | 29% | 46% | 59% | |

Before the million's first fault, the median delivery took 0.59 s, and 99% took at most 6.3 s. Most of the median is the
wait for [a shared packet](../docs/sizing.md#trading-time-for-packets). One host of peers with 56% stolen never caught up, and was
stopped with 841,016 deliveries still due. It set the slowest times. Nine hosts in ten had their fifth back after 13.5 s.
[The journal](the-million-again.md) shows where the time went.

This is `commonhall`.

| peers | 15,625 | 62,500 | 125,000 | target |
| --- | --- | --- | --- | --- |
| Shards; bridges; hosts of peers | 2; 3; 6 | 16; 24; 46 | 16; 24; 46 | |
| Most stolen from a host: of a bridge; of peers | 21; 18% | 43; 63% | 39; 61% | |
| Deliveries | 16 million | 78 million | 140 million | |
| Late deliveries | **504** | **869,660** | **9,240,315** | 0 |
| Attempts that were refused | 0 | **38** | **88** | 0 |
| All peers have started | **17** | **40** | **93** | 12 to 20, by size |
| Posts from before the first fault | 4.3 | **11.6** | **211** | 5 |
| A zone's bridges are frozen for 20 s | **5.2** | **135** | **195** | 3.5 |
| A fifth return after 20 s, and have all caught up | **7.7** | **89** | **82** | 4.5 |
| Four in five return after 1 s, and have all caught up | **13.4** | **67** | **59** | 5 |
| The slowest delivery of the run | **6.9** | **135** | **211** | 5 |
| Without faults: the cores that a bridge uses | 0.95 | 0.66 | 0.95 | |
| Without faults: how busy its host is | 70% | 61% | 74% | |

These builds are from shortly before 5d8826b0. The first column has `--duration 145s`, and is the best of three networks
that played side by side. The other two had hosts of peers with 45 and 56% stolen, and were up to **94 and 167 s** late. The last
column's run was stopped after 400 s, and a tenth of its peers left no record.

A host of peers with over half of its time stolen falls minutes behind, and its posts are late for everybody. The servers'
hosts have too little room for a crowd, and congested bridges refuse many read markers. A gateway on each bridge's host
makes that worse, and so do two-core bridges. So this load was not played with a million peers.
