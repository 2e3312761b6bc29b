# Placing a peer by its smallest channel, or by hash

**Problem.** A peer that lives in the home shard of its smallest channel meets its club there, so one mesh serves the club
and fewer bridges need its feed. Placing by hash needs no hint and fills shards evenly. The first is the design; this
measures what it buys.

**Options.** The product at 6ebcdf1, and 1f8bb4e, which ignores the channels.
`shardline-lab simulate --peers 50000 --regions 4 --warmup 25s --duration 15s --scenario S`: 16 shards, 12 bridges, one
seed.

| | smallest channel, `steady` | hash, `steady` | smallest channel, `churn` | hash, `churn` |
| --- | --- | --- | --- | --- |
| Deliveries by peers | 96.9% | 96.6% | 96.5% | 96.1% |
| A bridge's pushes a second | 892 | 978 | 983 | 1,071 |
| A bridge's feed intake a second | 235 | 249 | 228 | 242 |
| Copies; wake-ups a delivery | 1.000; 1.14 | 1.000; 1.14 | 1.001; 1.14 | 1.001; 1.13 |
| p99; max | 41 ms; 45 ms | 41 ms; 45 ms | 328 ms; 1.52 s | 311 ms; 1.47 s |
| Memberships that a bridge pushes to | 48,145 | 68,475 | 47,706 | 67,316 |
| Peers a shard | 2,687–3,900 | 3,071–3,240 | 2,687–3,853 | 3,007–3,188 |
| Cold start, slowest peer | 16.1 s | 13.3 s | 15.4 s | 13.3 s |

**Result.** Placement by channel takes 30% off the memberships that bridges serve themselves, but only 9% off their
pushes and 6% off their feeds. I had expected far more. Large channels make most deliveries and span every shard either
way, and a club in one shard is still split among three bridges. With 12 bridges nearly all of them need nearly every
feed. It costs uneven shards and a cold start about 2 to 3 s longer, since a full shard refers newcomers on.

**On real processes**, with the 1,000 peers, traces and method of [mesh-edges.md](mesh-edges.md): 4 shards, 4 bridges.

| | smallest channel, calm | hash, calm | smallest channel, churn | hash, churn |
| --- | --- | --- | --- | --- |
| Deliveries by peers | 76.5–76.9% | 72.3–75.6% | 76.0–76.8% | 68.9–72.9% |
| CPU a delivery, µs, by seed | 233, 249, 228 | 226, 252, 237 | 240, 237, 204 | 238, 262, 202 |
| Bytes a delivery | 1,399–1,403 | 1,399–1,404 | 1,426–1,434 | 1,428–1,440 |
| Copies | 1.00 | 1.00 | 1.00 | 1.00 |
| p99; max | 34; 37–49 ms | 34–35; 38–60 ms | 34–47 ms; 1.22–1.23 s | 34–36 ms; 1.22–1.28 s |
| The largest shard | 309–316 | 263–272 | 309–313 | 262–269 |

The peers' share is higher by channel in all six pairs, by 1 to 8 points. CPU, bytes and waits show no difference.

It stays. The saving should grow with the number of shards, where a scattered club has one member on each bridge, but the
hash was not run at a million peers.

## Returning members and the cap

A pass always lets a member back, so a shard can exceed its cap by those whose places newcomers took. A simulated million
once had a shard of 11,616, because a fifth of the peers left before the cold start had ended. With a longer warm-up and
another seed the largest had 9,894. We considered three ways to close the gap, and built none.

| option | why not |
| --- | --- |
| Hold the places of those who left | No hold covers a phone that is away for two days. A seat cannot tell a departure from a move to another seat, and identities that never return would close a shard that has room. |
| Turn returning members away from a shard that is over its cap | The count is too high just when they return: a dead seat's members count for 3 s more, and a cut-off member for up to 35 s. A failover in a full shard would evict members, whose next choice may be full too. |
| Send connected members away, a few a second | A move drops all edges and costs three round trips for each shard tried, inside the 5 s promise. A peer that is pinned to its shard, or finds all full, would be put off the network. |

The excess is bounded by the bridges' link limit, and shrinks by itself, since the shard takes no newcomer meanwhile.
