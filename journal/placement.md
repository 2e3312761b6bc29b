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

**Problem.** A pass always let a member back, so a shard could exceed its cap by all whose places newcomers had taken. A
simulated million once had a shard of 11,616. But the count is too high just when members return: a dead seat's members
counted for 3 s more, and a cut-off member for 35 s. A plain limit would evict members in a failover or after a heal.

| option | result |
| --- | --- |
| Hold the places of those who left | Not built. No hold covers two days, and identities that never return would close a shard that has room. |
| Send connected members away, a few a second | Not built. A move drops all edges and costs three round trips for each shard tried, inside the 5 s promise. |
| Seats exchange their members' keys, for an exact count | Not built. It needs a replicated set, for a limit that is only approximate. |
| A limit 5% over the cap, on a count without the silent and the twice counted. Members wait while the seats count, as newcomers do. | Exact at 2 ms: 680 for a cap of 647, where there had been 808. But a heal in a full shard took up to 2.8 s, not 1.5. At 300 ms the shard still reached 787: a member that is told to wait promotes its hedge, which looks like a failover. |
| The same limit, without the wait. A seat tells its count as soon as it has grown by 0.5% of the cap. **Chosen.** | See below. Heals take as long as before. |

`simulate --scenario places-taken --full --peers 19000 --shards 2 --bridges 4 --warmup 15s --duration 40s`, one seed. A quarter
of a full shard leaves, newcomers take the places, and all the members return in one instant.

| round trip | cap | largest shard before | after | slowest catch-up before | after |
| --- | --- | --- | --- | --- | --- |
| 2 ms | 9,501 | 11,816 | 10,041 | 4.8 s | 4.8 s |
| 300 ms | 9,744 | 11,997 | 10,751 | 17.1 s | 16.8 s |

**Members without a standby.** The allowance for a failed seat was reckoned from failovers. But with every shard full, the default
limits leave three members in ten without a standby, and those dial afresh. So a seat now leaves out the whole count of one whose link has
ended. And a full bridge sheds standbys just when they are promoted, so the 30 s that it told them to wait could fall on a primary. It now
asks for no wait. With 6,000 peers in one shard on three bridges of 3,400 links, simulated with seed 2:

| fault | round trip | displaced before | after | slowest delivery before | after |
| --- | --- | --- | --- | --- | --- |
| kill | 2 ms | 238 | 0 | 6.3 s | 0.3 s |
| kill | 100 ms | 205 | 0 | 8.0 s | 1.2 s |
| drain | 100 ms | 0 | 0 | 27.2 s | 1.5 s |
| power cut | 2 ms | 0 | 0 | 3.4 s | 3.4 s, over the target of 2.5 |

**Still open.** What the seats admit before they hear of each other comes on top of the 5%, and grows with the round trip
between them. A member whose first seat is silent comes in by its hedge, and is not checked. A member that returns when every
shard is 5% over its cap stays out, as does one that is pinned to such a shard.

## Peers without a standby

**Problem.** A bridge in three or more full shards has no links left for every standby. It turned them away for 30 s, and did so again when the
peer's primary had gone silent and it dialled in need. No run had a bridge at its limit until a review added one. With 1,800 simulated peers on
three bridges of 1,020 links, a power cut then cost 6.3 s at either round trip, and replacing a bridge 5.9 and 10.7 s.

| step, at 300 ms round trips | frozen | deaf to its peers | replaced |
| --- | --- | --- | --- |
| Before (1,800 peers, one seed) | 6.1 s | | |
| An urgent `Hello` displaces a spare standby | 4.9 s | | |
| It is dialled a round trip before the doubt | 4.5 s | 5.2 s | 10.7 s |
| A stalled send pings the primary, and a retired bridge's passes count | | 4.9 s | 4.2 s |
| And the new standby is compared at once (900 peers, four seeds) | 3.8 to 5.5 s | 4.6 to 5.9 s | 3.7 to 4.2 s |
| And an eighth of the links are kept for urgent ones (the same) | 4.0 to 4.4 s | 4.5 to 5.3 s | 3.7 to 4.2 s |

The replaced bridge's members had been taken for newcomers, since their passes bore a key that the map no longer had. At 2 ms a frozen bridge now
costs 1.3 to 1.5 s, as it does with standbys.

**What did not come right.** A wholly deaf bridge still costs up to 7.1 s at 300 ms. Its election makes every peer's standby urgent, and a
needed one is then shed for one that is not. A peer cannot tell the two apart before it has compared them. So the default cap on a shard now
leaves room for every standby, which for three shards a bridge is 7,437 peers. The full network, with two shards a bridge, keeps its 10,000.
