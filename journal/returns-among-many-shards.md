# Returns among many shards

**Problem.** With the same load on each host, a fifth of the peers were back in 3.0 s among 4 shards, 6.3 s among 16 and 12.9 s among 128
([what grows with size](what-grows-with-size.md)). This entry follows a return's code at both ends, and removes what it can.

**No change here has been timed by itself on real hosts.** The counts fell. On one machine the time of a whole return did not change beyond the noise.

## What a return does

A peer reads its map, makes a certificate and dials. Its `Hello`, `Join` and `Read` leave together. The bridge asks each channel's home for a quorum's
word, which is three far homes for the mean peer of the million. It keeps the `Welcome` for that answer, for up to 450 ms, and then sends what was missed, mostly from memory.

| what grows | among 4 shards | among 128 |
| --- | --- | --- |
| Reading the map, ms | 0.16 | 1.35 |
| The wait for the homes at 150 returns a second: typical; slowest 1%, ms | 20; 26 | 240; 460 |
| Writes between bridges for each of those returns | 1.6 | 4.4 |
| New feeds; pages fetched, for each return | Not counted | 0.5; 0.2 |

The middle rows are from `BenchmarkReturnsAmongManyShards` in `internal/bridge/feed`, which runs the real feed cores on virtual time. The last is arithmetic on the million's trace.
A write and its acknowledgment pass two bridges' hosts, so 4.4 writes are 18 packets for each bridge. That is more than the 17 which the return itself needs.

The questions were already batched, by home. But each of 126 far homes has its turn in 378 ms, and gets only a read or two in that time.

## What each change gained

Lab figures are from an idle machine of 32 cores, with three runs of each build in turn. In each run 3,120 peers start together, leave for 8 s, and return together to about 130 KB.
One in sixteen brings a post. Each process of peers has one thread. The hypervisor took much time from some runs, so only counts compare well.

### A dial's second counts from its last step

A native peer heard nothing between its dial and the `Welcome`, unless it waited 400 ms at the door. After a second it dialled another bridge too.
A full process spends most of that second on its own turns, and far homes add up to 450 ms. Now TCP's handshake and that of TLS each start the second again.

| 16 shards, 630 peers a process | before | after |
| --- | --- | --- |
| Second dials, beside 6,320 starts and returns | 2,148; 2,573; 972 | 4; 287; 815 |
| The cold start, s | 8.3; 7.6; 6.6 | 5.4; 7.0; **12.9** |
| The slowest return, s | 4.3; 2.2; 2.8 | 2.6; 2.7; 3.4 |
| Core-seconds that the hypervisor took | 105; 13; 38 | 1; 7; 194 |

Beside a frozen bridge, whose kernel still connects, the second dial now comes one round trip later. The simulator has no event for either step, so its peers dial as early as before.

### An inrush of reads asks all homes together

A bridge with eight or more far homes counts their reads. Above 200 a second, after a burst of 150, it asks them all once a tick, so the homes of one source share a write.
It times that just ahead of the write which each source makes in every tick anyway. A seat with 24 or more followers lets an answer wait for that write, if it is about as near as its next quorum check.
Each read still gets a quorum's word from after it came.

| the benchmark: shards; returns a second | writes a return: before; after | typical wait, ms | slowest 1%, ms |
| --- | --- | --- | --- |
| 4; 150 | 1.6; 1.6 | 20; 20 | 26; 26 |
| 16; 150 | 3.9; 1.1 | 38; **165** | 62; **411** |
| 16; 500 | 1.3; 0.2 | 47; **207** | 64; **415** |
| 128; 150, with the common turn alone | 4.4; 2.8 | 240; 242 | 460; 484 |
| 128; 150 | 4.4; 1.4 | 240; **296** | 460; **518** |
| 128; 500 | 1.7; 0.4 | 325; 316 | 468; 519 |

The figures before the change had 7 s less of warm-up. So it trades a wait for packets, which is right where packets set the pace of the door, as they did at full size.
At 150 returns a second it spares a bridge of the million about 1,800 packets a second, of the 5,900 that the crowd added there. That is arithmetic.

In the lab, on 64 shards and 48 bridges with all peers in one shard, packets are cheap, and a door let in about 500 a second. No seat had 24 followers.

| | before | after |
| --- | --- | --- |
| Questions to homes in the whole run | 5,712; 6,233; 5,063 | 3,790; 4,073; 4,217 |
| Writes to peers that began with a page | 3,939; 3,815; 3,927 | **4,927; 4,971; 5,047** |
| The typical return, s | 1.84; 1.54; 1.54 | 1.77; 1.64; 1.67 |
| The slowest, s | 2.69; 2.13; 2.25 | 2.67; 2.22; 2.19 |

I did not trace the further writes of pages. A build that forced both rules on kept every promise in one run of `every-op`.

**Its other costs.** One client that reads far homes faster than 200 times a second makes its bridge's other reads wait for the turn too. Among many bridges, an answer in calm can wait up to about 140 ms for its write.

### A sender's `Welcome` waits for no read

Over TLS a post cannot leave before the `Welcome`, and that waited up to 200 ms for the sender's subscriptions. Among 4 shards their homes answer in 20 ms, and in the benchmark's crowd among 128 over half take longer than the 200.
On virtual time, beside a home that gives no answer, the post was saved after 210 ms, and now within 50. It costs a sender one more write.

### Opening

| change | before | after |
| --- | --- | --- |
| The map of 128 shards is split without copies, hashed twice and not three times, and keeps its text | 1.28 to 1.36 ms; 653 KB | 1.10 to 1.12 ms; 548 KB |
| The certificate is put together from constants, and has the same bytes | 0.15 to 0.16 ms | 0.02 ms |

No check of the map was dropped. The library had spent its time on checking its own signature.

## What lost, and wrong guesses

- **Beginning each run at the same seat** is [a patch](returns-among-many-shards-same-seat.patch). The peer's key picks the seat, so nothing is stored. That bridge still follows the peer's channels, and
  300 returns to three small clubs each fetched 5 pages from homes in place of 223, in one run each. But it changes where the simulator's peers sit, and seed 1 of `leader-jammed` over 300 ms then took 5.8 s.
  Twenty other seeds are on time with it and without. That case [has little to spare](bugs/jammed-trunks-delay-peers.md), and nobody returns in it. I did not find why that post took 5.1 s to be saved, so the patch waits for that.
- **I expected to halve the map's time.** Its profile is flat: JSON is 28%, hashing 10%, and allocation a quarter.
- **Feeds do not lapse in 20 s.** A bridge keeps them for two minutes. But two returners in three come to another seat.
- **"Retrying" in a cold start is mostly no retry.** The lab counts the whole fetch of the map, with its wait at the door, under that name.
- **Sharing the pages that are put together from memory** was not built. They are a tenth of a bridge's allocations, and by arithmetic only a third could be shared.

## What stands in the way

- **Each return still asks its homes.** A feed's word cannot answer it, since nothing proves that word to be later than the call. A peer that had asked before it dialled could say so, and its bridge could then use any word since.
  That needs a new field, and spans made from memory, whose counts only a home knows exactly.
- **The map still takes 1.1 ms,** or 0.75 core-seconds for a host of the million. A stored form that needs no parsing would remove most of that, and needs a new format. No real device would notice.
- **A catch-up of over 64 KiB waits for a receipt,** which is a round trip through a full process. That is probably most of "fetching", and it is [what protects slow links](sliced-pages.md).
- **Both ends' profiles are flat.** In a crowd on two cores, handshakes were 17% of the bridges' time, history 16% and system calls 17%. At the peers, dials were 25%, the collector 20% and checking pages 9%.
- **The calm's writes between bridges are unchanged.** The model has 453 a second for feeds, which is 3.5 for each home. One write a tick to each of 72 followers is 180 of them, and clubs' posts do not wait.
- **A first start still makes two handshakes in turn,** and fetches 60 KB. Less would change the wire.
