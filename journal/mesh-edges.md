# One eager edge, two or six

**Problem.** Each extra neighbour that pushes a channel should hide a failed parent, and costs a copy and a wake-up. The
design guessed that one is enough, because a bridge's beat exposes a gap within a second anyway.

**Options.** All three were built on 6ebcdf1, and run in the simulator and on real processes.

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

**On real processes.** `shardline-lab trace --peers 1000 --duration 20s --no-churn --seed N`, alone and with `--scenario
churn`, seeds 9101 to 9103. Each build played each trace in turn with `run --warm-up 5s`, on 8 cores of a shared machine.
Every promise held in all runs. CPU and bytes include the bridges'.

| scenario | edges | CPU a delivery, µs, by seed | bytes a delivery | copies | p99 | max |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 1 | 233, 249, 228 | 1,399–1,403 | 1.00 | 34 ms | 37–49 ms |
| | 2 | 230, 261, 243 | 2,126–2,190 | 1.58–1.63 | 32–34 ms | 36–72 ms |
| | 6 | 269, 322, 276 | 3,117–3,545 | 2.36–2.70 | 34–35 ms | 40–42 ms |
| churn | 1 | 240, 237, 204 | 1,426–1,434 | 1.00 | 34–47 ms | 1.22–1.23 s |
| | 2 | 268, 286, 230 | 2,070–2,201 | 1.51–1.62 | 34–35 ms | 1.04–1.22 s |
| | 6 | 266, 330, 244 | 3,073–3,364 | 2.30–2.53 | 35–40 ms | 1.21–1.22 s |

Meshes of 1,000 peers are smaller still, hence the fewer copies. I had expected CPU to follow the wake-ups, but two edges
cost from 2% less to 21% more, and six 11% to 39% more. A duplicate needs no signature check, and probably finds the
process still awake. So the real price is bytes: half as many again for two edges, and 2.1 to 2.5 times for six.

**Choice: one.** More edges buy the p99 under failure and almost nothing for the slowest delivery, which is the number
that matters. The likely reason is that some small mesh always hangs from a single failed root, and then waits for the
beat like any other. Two edges cost a phone half as many bytes again all day, and miss the target of 1.1 copies.

**What helped without a copy.** A neighbour that says nothing for 500 ms after a pull now loses its link for all channels
at once. That was in before these trials.

## Winning the peers' share back

**Problem.** In a few simulated runs of 300 peers, peers carried under nine tenths of their earlier share long after a
fault (seed 1002: 69%, then 61%). I took it for noise, and the median run did lose nothing. But listing whom the bridges
still pushed to showed a cause. A bridge offers only its own peers, and a relay or leaf that returns picks a seat at
random, so the leaves of a small mesh can be left on a bridge with no relay.

| option | outcome |
| --- | --- |
| A peer returns to the seat that it had | Not built: after a cut it must take whichever seat answers. |
| Seats lend each other relays | Not built: a new frame between bridges, for meshes of a handful. |
| A leaf with no parent tries its former one, every 10 s and four times at most | Chosen. The bridge pushes meanwhile, so a try in vain costs only a dial. |

The share at the end over that before the fault, in 150 seeds each of `partition` and `relays-killed` at 2 and 300 ms:
least 0.89–0.92 and median 1.01–1.04 before; least 0.95–0.99 and median 1.04–1.06 after. Relays don't go back, because
one may have become a root.

**What stays slow.** While a fifth of 10,000 simulated peers are cut off, 0.05% to 1.5% of the others' deliveries take over
200 ms in every second from the third on. Nine in ten of those are the first that the reader is late for in that channel:
a quiet channel learns of its dead parent only with its next post. Finding out sooner would take traffic on idle edges.
