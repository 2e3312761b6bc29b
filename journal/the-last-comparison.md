# The last comparison

How does 0.11.0 compare with its own earlier releases and with other systems, and is any feature slow in one interface?
Unless a section says otherwise, all runs were on a virtual machine with 32 AMD EPYC cores that ran nothing else. Its
host had other tenants. Versions and systems ran in turn, and every run is listed.

## Against earlier releases

Each version's own lab played the same three traces, made by 310bb7a2 with seeds that had not been used before. They have
4,000 processes, 5 shards, 5 bridges and 2.25 million deliveries. The lab checks every delivery.

```sh
shardline-lab trace --scenario million --peers 4000 --duration 80s --seed 9101 > t.jsonl    # then 9102 and 9103
shardline-lab run t.jsonl --warm-up 10s --report r.json
```

No run lost, repeated or misordered a message, had a late one, or refused a post. Times are the slowest, in ms. "Calm" is
the first 8 s, and a fault's figure covers the 10 s after it. Costs are of the whole run, with its faults.

| | 0.1.0 (356f9af) | 0.8.4 (265ea11b) | 0.11.0 (310bb7a2) |
| --- | --- | --- | --- |
| Calm | 1,880†, 37, 40 | 464†, 435, 446 | **865, 875, 882** |
| A bridge is killed | 1,305†, 151, 186 | 680†, 483, 448 | **989, 925, 924** |
| A bridge is frozen | 1,008†, 1,261, 1,095 | 1,232†, 1,136, 1,159 | 1,225, 1,185, **1,596** |
| A fifth return after 20 s: deliveries | 1,671†, 845, 750 | 857†, 761, 774 | **1,293, 961, 1,086** |
| They have all caught up | 1,776†, 547, 577 | 567†, 456, 453 | 870, 411, 421 |
| The median delivery | 28†, 5.2, 5.1 | 40†, 33, 34 | **82, 60, 70** |
| The same in channels of under 100 | 19†, 4, 4 | 5†, 4, 4 | **7, 12, 14** |
| All peers have started, s | 20.5†, 11.3, 9.0 | 12.9†, 9.4, 7.7 | 8.9, 8.3, 8.4 |
| CPU a delivery, peers and bridges, µs | 394†, 239, 244 | 196†, 172, 174 | 159, 142, 142 |
| The peers' cores | 9.2†, 5.4, 5.5 | 4.2†, 3.7, 3.8 | 3.2, 2.9, 2.9 |
| The bridges' cores | 1.82†, 1.32, 1.34 | 1.28†, 1.12, 1.14 | 1.24, 1.11, 1.09 |
| Bytes a delivery | 1,329, 1,323, 1,322 | 1,276, 1,275, 1,264 | 1,279, 1,277, 1,271 |
| Carried by peers, % | 89, 89, 89 | 92, 91, 91 | 92, 92, 92 |
| A peer's private memory, MB | 4.8, 4.7, 4.7 | 5.1, 5.1, 5.1 | **5.9, 5.9, 5.9** |

† During these two runs together, the machine waited 1,248 processor-seconds for its host. In the others it waited 2 to 27.

**At this size 0.11.0 is cheaper than both older releases, and slower than both.** Bold marks where it is worse. By the
medians, a delivery takes 18% less processor time than in 0.8.4, and 42% less than in 0.1.0. Nearly all of the gain on
0.8.4 is the peers'. The slowest delivery in calm is twice that of 0.8.4, and over twenty times that of 0.1.0, which did
not batch. That is the price of [rounds](rounds.md) and then of [sparse rounds](calm-peers.md). The wait after a kill is
hardly longer than in calm, so it is mostly that price too. All waits are inside their targets: 1.5 s for a kill, 2 s for
a freeze and 4 s for the crowd.

This load leaves the machine four fifths idle and has no delay. It says nothing of full hosts, which are what the work
since 0.1.0 was for.

### The highest saved rate

Each version ran its own `go -C test/baselines run . --rows save --only Shardline --repeats 1`, three times in turn. In
0.1.0 the folder is `lab/baselines`. The machine waited 286 processor-seconds for its host during these nine runs.

| | 0.1.0 | 0.8.4 | 0.11.0 (1a65be67) |
| --- | --- | --- | --- |
| Posts saved a second | 49,600, 55,000, 57,500 | 48,300, 47,300, 43,500 | **43,600, 43,700, 43,000** |
| The servers' CPU a post, µs | 327, 275, 277 | 370, 354, 373 | **363, 374, 353** |

**0.11.0 saves a fifth fewer posts a second than 0.1.0, and each costs it 30% more.** It is 8% below 0.8.4's median, but
their ranges touch. Ten minutes later the same build saved 49,800 to 53,200 in the runs below, so compare figures only
within one table. The cause was not sought. The main load needs 3,000 a second.

## Against other systems

These are `go -C test/baselines run . --rows ROW` at 1a65be67, with [its tuning](../test/baselines/README.md). `more-phones`
and `ack` ran at 8ea15f7e, and the machine waited 578 processor-seconds for its host during the first. That command
uses the seeds 1 to 3, and lists each cell's runs from the best. Ratios are of the medians. No run lost, repeated or
misordered a message, or had a late one.

| row | measure | Shardline | the other | ratio | target |
| --- | --- | --- | --- | --- | --- |
| `cost`, GossipSub | CPU a delivery, µs | 51, 64, 69 | 987, 1,080, 1,280 | **1/17** | 1/19 |
| | Bytes a delivery | 1,180, 1,190, 1,200 | 8,540, 9,100, 9,200 | 1/7.7 | 1/7 |
| | The slowest delivery, ms | 474, 483, 484 | 24, 33, 42 | **15** | |
| `phones`, Centrifuge | Server time a delivery, µs | 6.55, 7.24, 7.28 | 10.7, 11.6, 11.9 | **0.63** | 0.5 |
| | The same with Shardline's defaults | 6.92, 7.07, 7.73 | | **0.61** | |
| | KB a connection | **18.5, 18.7, 18.9** | 36.6, 36.8, 37.4 | 0.51 | 15 KB |
| | Bytes sent a delivery | 1,240, 1,250, 1,260 | 1,020, 1,030, 1,040 | **1.2** | |
| | The slowest delivery, ms | 979, 1,040, 1,090 | 895, 901, 905 | **1.15** | |
| `more-phones`, Centrifuge | Server time a delivery, µs | 6.11, 6.38, 7.17 | 10.7, 10.9, 11.1 | **0.58** | 0.5 |
| | The same with Shardline's defaults | 6.49, 6.93, 7.40 | | **0.63** | |
| | KB a connection | **20.6, 20.9, 21.0** | 35.9, 36.1, 37.1 | 0.58 | 15 KB |
| | The slowest delivery, ms | 1,120, 1,130, 1,150 | 914, 968, 1,020 | **1.17** | |
| `ack`, JetStream with 4 streams | The servers' CPU a post, µs | **1,690, 1,720, 1,730** | 1,330, 1,400, 1,420 | **1.2** | 400 µs |
| | The ack's p99, ms | 16, 19, 26 | 14, 22, 46 | 0.84 | |
| `ack`, JetStream with 1 | The servers' CPU a post, µs | | 820, 873, 876 | **2.0** | |
| `save`, JetStream with 4 streams | Posts a second | 53,200, 52,800, 49,800 | 52,500, 51,300, 47,900 | **1.03** | 2 |
| | The servers' CPU a post, µs | 315, 329, 352 | 214, 216, 223 | **1.5** | |
| `save`, JetStream with 1 | Posts a second | | 26,500, 25,200, 24,400 | 2.1 | |
| `catch-up`, JetStream's push | MB/s | 476, 460, 446 | 295, 284, 284 | **1.6** | 2 |
| `catch-up`, its direct get | MB/s | | 177, 158, 153 | 2.9 | |

A phone has two connections to Shardline and one to Centrifuge, so at 8,000 **the memory for a phone is the same in both.**
JetStream runs without TLS or signatures. The catch-up is below the 503 to 587 MB/s of a build from before 0.9.0, but those
were not run in turn. Nor was the 1,016 µs for a post at 3,000 a second of [an earlier build](earlier-figures.md), when
JetStream's better figure was 860. **So that cost has probably risen by two thirds.**

Centrifuge's returns were not measured again, because the baselines have no row for them.

## Every feature, through each interface

```sh
(cd sdk/js && npm ci)
SHARDLINE_ALL_TESTS=1 go test ./test/features -run '^$' -bench . -benchtime 1x
```

This ran three times on the product of 310bb7a2, on loopback, with 4 shards, 3 bridges,
payloads of 200 bytes and the rate limits lifted. Each cell is the median and the range, in ms, for the whole job. Every
job checks its answers, and none was wrong. The TypeScript client runs in Node with a `FileStorage`. The mobile package
is called from Go, so its times leave out the bindings. HTTP's and the commands' include decoding the JSON.

| job | Go | HTTP | commands | mobile | TypeScript |
| --- | --- | --- | --- | --- | --- |
| `post`: 20 posts, one after another | 44 (31–52) | 61 (35–74) | 381 (361–396) | 82 (63–86) | 138 (121–174) |
| `post`: 200 posts, one after another | 405 (326–422) | 554 (463–595) | 4,279 (4,183–5,192) | 1,009 (922–1,205) | 1,328 (1,300–2,650) |
| `burst`: 200 posts at once | 29 (27–80) |  |  | 421 (283–1,004) | 211 (207–400) |
| `burst`: 2,000 posts at once | 109 (106–283) |  |  | 3,532 (3,503–6,550) | 1,442 (1,438–1,802) |
| `catch-up`: a subscription from the start of 5,000 messages | 30 (26–33) | 48 (46–67) | 69 (69–88) | 55 (54–75) | 176 (158–195) |
| `catch-up`: a subscription from the start of 50,000 messages | 141 (94–166) | 428 (341–539) | 459 (426–620) | 316 (314–464) | 1,221 (1,099–1,404) |
| `subscribe`: 200 channels, with a message each | 25 (24–29) | 42 (33–49) | 57 (56–66) | 146 (129–179) | 266 (229–268) |
| `subscribe`: 2,000 channels, with a message each | 194 (184–212) | 418 (398–464) | 383 (349–386) | 3,546 (3,529–3,561) | 2,541 (2,001–3,204) |
| `history`: 1,000 messages | 4.5 (4.3–6.1) | 13 (9.1–15) | 29 (27–31) | 6.3 (4.9–7.0) | 24 (24–29) |
| `history`: 10,000 messages | 31 (24–41) | 103 (89–137) | 109 (86–161) | 48 (38–75) | 192 (152–249) |
| `newest`: the newest 50 of 5,000 | 2.8 (1.9–3.1) | 4.0 (3.2–5.5) | 20 (18–25) | 2.7 (2.2–3.3) | 5.2 (4.1–9.2) |
| `newest`: the newest 50 of 50,000 | 4.0 (2.3–4.2) | 3.9 (3.5–4.2) | 21 (19–25) | 2.5 (2.0–2.9) | 7.5 (3.4–7.5) |
| `message`: 20 by ID, among 5,000 | 43 (42–51) | 44 (44–60) | 392 (334–492) | 44 (43–51) | 73 (53–88) |
| `message`: 20 by ID, among 50,000 | 48 (43–56) | 42 (40–67) | 377 (326–450) | 45 (43–56) | 65 (46–78) |
| `delete`: 20, one after another | 43 (35–71) | 58 (40–85) |  | 63 (37–76) | 131 (106–176) |
| `delete`: 200, one after another | 537 (404–540) | 539 (435–838) |  | 916 (610–921) | 1,279 (1,071–1,320) |
| `mark`: 20 writes of a read marker | 37 (30–41) | 47 (38–52) |  | 219 (207–243) | 119 (107–127) |
| `mark`: 200 writes of a read marker | 387 (336–444) | 465 (419–503) |  | 375 (330–385) | 1,347 (1,114–1,352) |
| `markers`: a read of 200 | 3.1 (2.1–3.1) | 4.4 (4.2–4.9) |  | 86 (3.5–95) | 5.2 (4.9–83) |
| `markers`: a read of 2,000 | 9.9 (8.7–10) | 13 (11–16) |  | 75 (9.2–87) | 21 (20–79) |
| `reactions`: the counts of 20 messages | 2.0 (1.5–2.6) | 3.5 (2.9–4.2) |  | 1.9 (1.9–2.6) | 5.2 (4.6–5.4) |
| `reactions`: the counts of 200 messages | 5.5 (4.8–5.9) | 6.7 (6.6–7.6) |  | 4.3 (3.3–5.0) | 9.9 (7.5–16) |
| `heads`: the heads of 200 channels | 3.7 (3.1–3.8) | 5.4 (5.3–5.6) |  |  | 13 (11–16) |
| `heads`: the heads of 2,000 channels | 13 (11–14) | 22 (21–32) |  |  | 66 (59–67) |
| `watch`: 200 channels, with previews | 11 (10–21) | 16 (15–20) |  | 18 (14–22) | 23 (21–27) |
| `watch`: 2,000 channels, with previews | 92 (86–98) | 113 (84–136) |  | 32 (29–96) | 109 (88–190) |
| `signal`: sent and heard in 1 | 62 (55–121) | 262 (167–266) |  | 267 (119–466) | 297 (44–393) |
| `signal`: sent and heard in 10 | 196 (93–467) | 417 (290–537) |  | 243 (96–246) | 264 (71–417) |
| `listen`: 200 channels | 170 (65–269) | 266 (171–268) |  | 237 (117–244) | 265 (93–366) |
| `listen`: 2,000 channels | 169 (118–215) | 277 (252–403) |  | 392 (237–488) | 354 (259–357) |
| `presence`: 100 users | 5.0 (4.0–8.5) | 7.8 (6.5–8.1) |  |  | 4.1 (3.1–9.7) |
| `presence`: 1,000 users | 1.9 (1.5–2.2) | 6.0 (3.7–9.1) |  |  | 6.0 (5.5–6.8) |

- **Nothing grows much worse than its input,** except the mobile client's first subscription to 2,000 channels: 24 times
  the time for ten times the channels. The newest 50 and a message by its ID do not depend on the channel's length.
- **Mobile and TypeScript pay for their disks.** Both sync a post before they send it, which Go's `SendAsync` does not. The
  mobile client syncs a file and a folder for each post, so a burst goes at about 570 a second, against 1,400 in TypeScript
  and 18,000 in Go. A user may post 200 a second, so this was left.
- **A command costs about 17 ms to start.** That is all of its difference in `post` and `message`.
- A first read or write of state after a pause waits up to 0.1 or 0.35 s [by design](cheap-markers.md). That fits the 75 to
  95 ms in some `markers` cells. Signals and listeners wait for the bridges' exchange, four times a second.
- The TypeScript client looks at every subscription whenever one of them moves. With 2,000, which is the limit, that was
  a fifth of the job's time in a profile. It was left.

### The worst: a mobile app's start

A profile of `subscribe` put 83% of the time in writing cursors. Each subscription syncs its cursor before its first event,
so that a start from "now" cannot move. But it did so even when it had just read the same cursor from that file, as at
every start of an app. The new job `resume` times that. These are two runs each, on two cores of a busy machine:

| ms | before | temporary files beside the target | an unchanged cursor is not written |
| --- | --- | --- | --- |
| `resume`, 200 channels | 342, 332 | 414, 356 | 98, 98 |
| `resume`, 2,000 | 2,478, 3,511 | 3,557, 2,493 | 625, 581 |
| `subscribe`, 2,000 | 6,608, 5,483 | 4,869, 4,477 | not changed |

My first guess was the library's probe of the temporary folder, which had 55% of the profile. Without the probe the time
only moved to the other calls, so that was dropped. The second change has landed. A first subscription still writes a file
for each channel, and one file for all would need a new format.

### Operations

Each run imports a year of messages into a new network, and then does the rest on it. Times are in seconds.

| | 100,000 messages | 1,000,000 |
| --- | --- | --- |
| `import` | 1.8, 1.4, 1.4 | 16.1, 12.0, 11.7 |
| A tail from the start: Go | 0.55, 0.63, 0.64 | 6.3, 4.6, 5.7 |
| The same over HTTP | 0.59, 0.59, 0.55 | 6.6, 5.3, 5.9 |
| `tail --all` | 0.62, 0.60, 0.52 | 6.8, 6.4, 6.6 |
| `export` | 0.56, 0.60, 0.59 | 6.5, 6.1, 5.7 |
| A dated `backup` of one bridge | 0.48, 0.48, 0.50 | 2.2, 1.0, 0.9 |
| From setting a retention until a tail finds nothing | 27.7, 27.7, 27.2 | 7.3, 13.1, 10.4 |

All grow in proportion or less. A million import at 62,000 to 86,000 a second, which **misses the target of 100,000.**
Retention is shorter at the larger size, so its figure seems to be mostly the wait for a periodic sweep, and not the work.

## Other targets

These ran three times each at 8ea15f7e.

| measure | runs | target | before |
| --- | --- | --- | --- |
| Phones' returns a core-second, from the bridges' time for each | **820, 870, 1,060** | 1,400 | 720 |
| The same if they resume their TLS sessions | **1,310, 1,210, 1,100** | 1,400 | |
| The bridges' time for a native peer's return, ms | 1.18, 1.05, 1.07 | | |
| Phones that one core writes to | 20,974, 10,897, 20,841 | | |
| The same for eight cores | 133,780, 126,050, 144,454 | | |
| The ratio of those medians | **6.4** | 7 | 6.0 to 6.5 |
| Twelve idle bridges with 128 shards, in cores | **4.05, 3.99, 4.05** | 0.4 | 1.67 |

```sh
go test ./test/returns -run '^$' -bench 'Return/(phone-both|phone-resumed-tls|native-token)' -cpu 1 -benchtime 3000x -count 3
go test ./internal/bridge/roster -run '^$' -bench Cores -benchtime 1x -count 3
shardline up --shards 128 --bridges 12 --peers 1    # wait 15 s, then sum the bridges' times in /proc/PID/stat over 15 s
```

**Idle bridges take ten times their target.** The earlier 1.67 was not run in turn with these, and Go spends more on
waking when it has 32 cores than when it has few. So this does not show how much of the rise is the code's.

### A refill and a force of an imported shard

The file has a year of 1,000,000 messages, each of 1,000 random bytes, in 312 channels of uneven sizes. This is 8ea15f7e.

```sh
shardline up --shards 1 --bridges 3 --peers 1 &
shardline import history.jsonl
# Wait 10 s. Kill bridge-2, remove its folder, start it with its argv from nodes.json, and poll its /readyz.
shardline network force 0 --survivor bridge-0 --survivor bridge-1 --yes
shardline send after hello --timeout 130s
```

| | run 1 | run 2 | target |
| --- | --- | --- | --- |
| The empty bridge refills, to a folder of 1.4 GB | **67 s** | **69 s** | 150 MB/s, so about 10 s |
| The force command | 32 s | 39 s | |
| From its start until a post is saved | **over 62 s,** when the send gave up | **103 s** | 10 s |
| An export afterwards | failed as unavailable, while the shard still saved nothing | all 1,000,001 messages | |

**Both targets are missed by far, though nothing was lost.** Three earlier runs did not end within the 200 s that I gave
them, and left no times. My poll of `/readyz` gave up after about as long as these refills took. The log shows that the
first had ended, but the second may have taken longer.

In run 2, bridge-0 sent bridge-1 a snapshot for 69.5 s after the force, as long as a refill, though neither had missed a
post. So [keeping equal copies](forced-copies.md), which gave 2.4 s for a year-old shard, saved no time here. A refill of
[a shard that had aged by itself](aged-stores.md) made 95 to 115 MB/s, against about 20 here. The import may be the cause
of both, but that was not tested, and no older release was run.

Overloads, the two days away, the calm native peer and a new gateway's start were not measured again.
