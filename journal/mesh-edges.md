# One eager edge, two or six

**Problem.** Each extra neighbour that pushes a channel should hide a failed parent, and costs a copy and a wake-up. The
design guessed that one is enough, because a bridge's beat exposes a gap within a second anyway.

**Options.** All three were built on 6ebcdf1 and run in the simulator.

- One: the product. A parent pushes, and a lazy neighbour is only asked.
- Two: 592c4ad. The lazy neighbour pushes too.
- Six: cf8a863. Five neighbours push besides the parent, and a bridge offers six spares.

`shardline-lab simulate --peers 6000 --warmup 12s --duration 30s --scenario S --seed N`, seeds 1 to 3, 2 ms round trips.
A range is over the seeds.

| scenario | edges | copies | wake-ups a delivery | p99 | max |
| --- | --- | --- | --- | --- | --- |
| `calm` | 1 | 1.00 | 1.12–1.13 | 40 ms | 43–44 ms |
| | 2 | 1.77–1.79 | 1.83–1.85 | 39 ms | 42–43 ms |
| | 6 | 3.61–3.70 | 3.52–3.61 | 39 ms | 41–42 ms |
| `churn`: 1% killed or frozen each second | 1 | 1.00 | 1.15–1.17 | 41–129 ms | 1.40–1.43 s |
| | 2 | 1.77–1.79 | 1.85–1.88 | 40 ms | 1.31–1.42 s |
| | 6 | 3.62–3.69 | 3.52–3.59 | 39–40 ms | 1.23–1.28 s |
| `relays-frozen`: 30% at once | 1 | 1.00 | 1.12–1.13 | 303–442 ms | 1.50–1.58 s |
| | 2 | 1.76–1.77 | 1.77–1.78 | 100–262 ms | 1.50–1.58 s |
| | 6 | 3.66–3.74 | 3.36–3.43 | 53–152 ms | 1.47–1.56 s |

Copies stay below the number of edges because roots take none, early members are offered few spares, and a small mesh
has fewer than six relays. So the trials understate what full redundancy costs, and also what it would hide. Links a
peer, at p50 and p99: 8 and 61–67 with one or two edges, 11–12 and 89–97 with six.

**Choice: one.** More edges buy the p99 under failure and almost nothing for the slowest delivery, which is the number
that matters. The likely reason is that some small mesh always hangs from a single failed root, and then waits for the
beat like any other. Two edges cost 64% more wake-ups all day, and miss the target of 1.1 copies.

**What helped without a copy.** A neighbour that says nothing for 500 ms after a pull now loses its link for all channels
at once. That was in before these trials.
