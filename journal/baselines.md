# Baselines: how the comparison is made, and its first figures

## The problem

The targets are ratios to GossipSub and JetStream. The figures behind them came from separate programs, other core
counts and one setting each, so a ratio against them could be won by the way of counting alone.

## Choices

**One meter, outside both systems.** The lab counts its own CPU and bytes, and a GossipSub player could count its own,
but the two would have to agree on headers, windows and which processes count. Instead one meter samples the CPU clock
of every process under a player, and the loopback counter of a private network namespace.

**One driver for both stores.** The lab can play the saving and catch-up traces, but JetStream would then be timed by
other code. The same traces go through one driver with a small interface instead.

**GossipSub's settings.** IDONTWANT is off: the earlier study saw 8,105 bytes a delivery without it and 9,400 with it.
That makes the bytes target harder. I expected one topic for each channel to be plainly its best, but under the traffic
model its slowest delivery took 3.4 s on an unsaturated machine. My guess was that with 60% of peers unreachable, the
rest exceed 12 mesh neighbours and prune them. A ceiling of 40 brought it to 12 ms, for 8.4 copies instead of 4.2.
Neither wins on everything, so both are in the table. A lower mesh degree was not tried.

**JetStream's settings.** Single runs, on a machine shared with other work:

| | 1 stream | 4 streams |
| --- | --- | --- |
| saved posts/s | 29,200 | 56,700 |
| catch-up, MB/s: pull, push, direct get | 416, 423, 118 | 404, 437, 196 |
| storm, s: pull, push, direct get | 9.0, 10.2, 11.5 | 7.2, 6.5, 3.7 |
| newest 50, p50 ms: pull, push, direct get | 21, 19, 7.6 | 17, 17, 5.5 |

Four streams, to match Shardline's four shards, nearly double the saved rate and cut the storm to under half of the
9–12 s that the target was set against. Pull consumers never won and were removed. More than four streams and batch
publishing were not tried.

**The traffic model.** Noise on every channel's rate gave 6.65 deliveries a second to a peer with seed 1, because ten
channels make two thirds of all deliveries. Without noise on those ten it is 6.93. Sampling a full shard's members
independently gave 1,806 posts a second; clumps of 1.25 members are fitted to the estimate of 1,650.

## First figures

Commit a831525, on a 32-vCPU AMD EPYC guest that ran nothing else: `go -C lab/baselines run . --rows ROWS`. Each cell
has three runs, best first. `peak` was two commands, so its seeds were 1, 2 and 1.

| measure | Shardline | best other | target | |
| --- | --- | --- | --- | --- |
| `cost`: CPU, µs a delivery | 242 / 254 / 277 | 1,040 / 1,080 / 1,090 | ≤ 1/4 | met by medians (4.25×), not by the worst run (3.9×) |
| `cost`: bytes a delivery | 1,400 / 1,400 / 1,400 | 8,410 / 8,520 / 8,890 | ≤ 1/5 | met (6.1×) |
| `cost`: copies | 1 / 1 / 1 | 6.04 / 6.15 / 6.43 | ≤ 1.1 | met |
| `cost`: max, ms | 10.7 / 11.1 / 17.8 | 24.4 / 27.6 / 35.8 | | |
| `peak`: posts/s | 7,610 / 7,610 / 5,380 | 100 / 100 / 84 | ≥ 8× | met (76×) |
| `idle`: resident MB | 28.3 / 28.4 / 28.4 | 24.7 / 25 / 25 | ≤ 20 | **missed** |
| `idle`: CPU µs/s | 218 / 252 / 266 | 328 / 328 / 353 | ≤ 400 | met |
| `ack`: p99, ms | 7.47 / 8.03 / 12 | 14.4 / 14.7 / 16.8 | ≤ 10 | met in two runs of three |
| `ack`: max, ms | 54.6 / 59.5 / 65.1 | 39.9 / 48 / 53.6 | | behind |
| `save`: posts/s | 47,200 / 45,500 / 41,900 | 58,300 / 54,800 / 52,100 | ≥ 30,000 | met, but behind four streams |
| `save`: server CPU, µs a post | 428 / 436 / 445 | 155 / 159 / 168 (four streams: 213) | | behind |
| `kill`: slowest ack, ms | 47 / 69 / 224 | 5,280 / 5,880 / 7,870 | delivery ≤ 1,500 | acks are inside it |
| `kill`: ack gap, ms | 13 / 13 / 21 | 5,260 / 5,880 / 7,860 | | |
| `freeze`: slowest ack, ms | 308 / 1,130 / 1,230 | 4,350 / 4,610 / 5,970 | delivery ≤ 2,500 | acks are inside it |
| `freeze`: ack gap, ms | 40 / 726 / 755 | 4,230 / 4,410 / 5,960 | | |
| `catch-up`: MB/s | 290 / 287 / 285 | 336 / 298 / 285 (push) | ≥ 2× | **missed** (0.97×) |
| `storm`: s | 0.83 / 0.89 / 0.97 | 3.82 / 3.85 / 4.15 (direct get) | ≥ 3× | met (4.3×) |
| `newest`: p50, ms | 11.2 / 12.6 / 13.1 | 7.88 / 8.28 / 9.01 (direct get) | ≤ 100 | met (max 18.7), but behind |

No store gave a wrong answer, and Shardline refused nothing in `ack`, `kill` or `freeze`.

The `model` row, during which the guest waited 600 CPU-seconds for its host, so its worst tails are suspect:

| | CPU µs | bytes | p99 ms | max ms | lost or late | misordered |
| --- | --- | --- | --- | --- | --- | --- |
| Shardline | 433 / 442 / 522 | 1,620 / 1,640 / 1,660 | 34 / 34 / 37 | 36 / 36 / 61 | 0 / 0 / 0 | 0 / 0 / 0 |
| GossipSub | 1,170 / 1,200 / 1,330 | 5,960 / 6,430 / 6,580 | 697 / 812 / 853 | 1,980 / 2,920 / 2,970 | 0 / 0 / 0 | 132 / 526 / 643 |
| wide | 1,460 / 1,490 / 2,380 | 11,100 / 11,400 / 11,600 | 5.7 / 6.1 / 94 | 15 / 22 / 407 | 0 / 0 / 0 | 0 / 0 / 0 |
| shard topics | 5,740 / 5,750 / 5,800 | 45,500 / 46,100 / 46,500 | 366 / 821 / 969 | 2,220 / 2,850 / 2,950 | 0 / 0 / 3 | 107 / 609 / 870 |
| shard topics, wide | 7,260 / 7,780 / 7,950 | 80,600 / 83,100 / 87,200 | 219 / 429 / 6,900 | 888 / 1,440 / 10,800 | 0 / 0 / 2,680 | 1 / 4 / 661 |

## What the misses point to

- **Past its peak, with budgets lifted, Shardline accepts posts that then arrive late.** At 12,800 posts a second in one
  channel the slowest took 20–22 s, and one run at 6,400 took 6.2 s. A further run at commit 9bc734d, on a busy machine,
  lost nothing but had 6.4 million of 96 million deliveries late. Acks were as slow, so posts wait where they should be
  refused. The default channel budget is 1,000 a second.
- **Catch-up.** The client uses about 1 CPU-second for 205 MB (36% checking pages, 19% reading TLS), and the bridges 1.8.
  That is 9 µs a message, against 4 in the storm, where pages come from the cache. The bridges were not profiled.
- **Idle memory** is that of a `shardline-lab` process, whose program also holds the bridge, Pebble and Raft. A program
  with only the peer in it was not measured here.
- **`save` is not like for like in CPU.** Shardline checks a signature on every post and uses TLS; JetStream does neither.
- **The ack gap can flatter.** One `freeze` run had a gap of 40 ms while its slowest ack took at least 308 ms, because
  other clients went on. The slowest ack is the figure to quote.
