# The first working version, measured

The product is f9848c7 (built at 12794a4, which changes only lint in it). One run of each, seed 1, with TLS, signatures,
grants and fsync on. The machine has 32 AMD EPYC cores and was shared with other work: its load average was 11 to 70, and
higher just after the largest runs. Times and CPU are therefore on the high side, and none is a clean benchmark.
The GossipSub and JetStream figures are the ones that the targets quote, not side-by-side runs.

Each row is `shardline-lab trace --scenario NAME`, then `run`. Unless a row says otherwise: 2,000 processes, 4 shards,
4 bridges, 30 s, about 416,000 deliveries. **No run lost, repeated or misordered a message. Three runs failed.**

| measure | scenario and flags | target | measured | |
| --- | --- | --- | --- | --- |
| Steady | `steady` | p99 ≤ 100 ms, max ≤ 1 s | 35 ms, 44 ms | met |
| Bridge killed | `bridge-killed` | max ≤ 1.5 s | 353 ms | met |
| Bridge frozen; cut off | `bridge-frozen`; `bridge-cut-off` | max ≤ 2.5 s | 1,236 ms; 1,268 ms | met |
| Bridge frozen, 300 ms round trips | `--round-trip 300ms` | max ≤ 5 s | **12.2 s, 1,331 late** | **failed** |
| 30% of relays vanish; freeze; withhold | `relays-vanish`; `relays-frozen`; `--withhold 0.3` | max ≤ 3 s | 457 ms; 1,545 ms; 1,542 ms | met |
| Copies a delivery | all of the above | ≤ 1.1 | 1.000 to 1.007 | met |
| Copies a bridge | steady or killed; cut off; frozen | ≤ 1.01 | 1.00; **1.49; 1.78** | **missed** |
| Live deliveries carried by peers | `steady` | ≥ 90% in the stand-in | 85% at this size | open |
| Wire bytes a delivery | `one-channel`, 500 peers, 20 s | ≤ 1/5 of 9,400 | 1,286, without TCP/IP headers | met |
| CPU a delivery | the same | ≤ 1/4 of 850 to 950 µs | 209 µs (276 in `steady`) | met, narrowly |
| Highest rate, none lost or late | `one-channel --rate 3000`, 10 s, `--unlimited` | ≥ 8 × 50 to 60 posts/s | 3,000 (the highest tried), max 459 ms | met |
| A peer in 5 channels | `idle`, 100 peers, `--idle 20s` | ≤ 20 MB; ≤ 400 µs/s | **21.0 MB** (2.4 private); 251 µs/s | **missed**; met |
| Ack at 3,000 posts/s | `saving`, 200 peers, 10 s | p99 ≤ 10 ms | **15.6 ms** | **missed** |
| Highest saved rate | `saving --rate 30000`, `--unlimited` | ≥ 30,000/s | all of 30,000/s, ack p99 233 ms | met |
| Catch-up of 200,000 messages | `catch-up` | ≥ 2 × 260 to 390 MB/s | **387 MB/s** | **missed** |
| The same on a phone's link | `--peer-mbits 100 --round-trip 80ms` | 90% of the link | **7.5 MB/s, 60%** | **missed** |
| Two days away | `two-day-phones` | seconds | 1,077 MB for three phones in 3.2 s | met |
| Newest 50 messages after reconnecting | that run, `--screenful 50`; on the phone's link | ≤ 100 ms + 4 round trips | 19 ms; **753 ms** against 420 | met; **missed** |
| 2,000 peers fetch 1,000 each | `fetch-storm` | ≥ 3 × faster than 9 to 12 s | 1.68 s | met |
| A fifth return after 10 minutes | `storm` | 60 s; the others' max ≤ 2 s | 400 peers in 981 ms; 361 ms | met at this size |
| Ten times the posts | `overload` | on time, or refused | all saved, max 420 ms; bridges ≤ 203 MB | met |
| 60,000 posts/s offered | `saving --rate 60000`, 5 s, `--unlimited` | on time, or refused | **19,988 of 300,000 saved, none refused** | **failed** |
| One full shard | `full-shard`, 10,000 peers, `--peers-per-process 20` | joins, and holds | **not joined after 60 s** | **failed** |

The screenfuls were of the peers' own channels, mostly far fewer than 20. `--round-trip` also delays the links between
bridges. Not run: `overload-channel`, and 80 ms round trips with steady traffic.

## The three failures
- **300 ms round trips.** In full shards, 47 peers switched to their standby, lost it one round trip later, and had no
  link for 5.9 s. A standby dialled as a hedge had no pass, so its promotion was refused. After that was fixed, the same
  trace held at 7d292f3, with a max of 4.35 s.
- **60,000 posts/s.** No send was saved after 15 s, though none was offered after 5 s. By the code, nothing refused ahead of
  the signature check, while each of a peer's channels retried by itself. At e495fed, with one window for a peer's whole
  outbox, all were saved in 20 s, with 83,473 refusals and 68,557 unknown outcomes.
- **One full shard.** Every peer was welcomed, and then they changed state about 5,000 times a second with no post under way.
  At 7d292f3 they joined in 39 s, but the flapping went on until the run was stopped. Each bridge used about 1.4 cores while
  other work held 18 of the 32. The cause is not proven; peers seem to take a slow bridge for a dead one, and load the next
  with handshakes and joins.

## Also seen
- A bridge that came back from a freeze or a cut got held messages from its old feeds and again from new ones. At e495fed a
  freeze gave 1.03 copies.
- With two bridges dead, sends ended as unknown and were never refused, so all counted as late.
- The steady p99 is about 33 ms in every second and at every size, against a median of 3 to 5 ms.
- A bridge held 2.3 GB at the end of the run with a 1 GB backlog.
- One sender saves about 12,000 messages a second in one channel, so two days of the town square take 80 s to load.

## Against the round's last version

12794a4 and 48a80bb alternately, seed 77, on an idle 32-core guest. One of the first version's runs failed to start, on a
port that the lab still held.

| run | first | last |
| --- | --- | --- |
| `one-channel`, µs a delivery | 282, 230 | 251, 232, 249 |
| `catch-up`, MB/s | 172, 294, 295 | 340, 363, 412 |
| `fetch-storm`, MB/s | 1,750, 1,899, 1,824 | 1,676, 1,745, 1,701 |

The cost of a delivery did not change, and the storm is about 6% slower. The work between them went into faults and overload.
