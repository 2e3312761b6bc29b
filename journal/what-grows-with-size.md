# What grows with the size of the network

**Problem.** In `million` at full size (128 shards, 192 bridges), 200,000 returning peers needed 12.9 s. At a thirty-second, with the same number of peers for each bridge, they needed 3.0 s.

## Where the time went

The first rows are means over the returns, in ms. The others are from the runs' timelines.

| | a thirty-second | full size |
| --- | --- | --- |
| Opening, until the first dial | 142 | 963 |
| Retrying | 4 | 622 |
| At the door | 1,109 | 1,941 |
| Subscribing and fetching | 182 | 1,343 |
| Dials for each return | 1.01 | 1.50 |
| Bridges' hosts busy in calm | 29% | 46% |
| A bridge's writes of runs to peers, a second in calm | 489 | 1,313 |
| Its writes to other bridges | 398 | 861 |
| Bridges' hosts busy in the crowd | 80 to 83% for 2 s | 84 to 91% for 6 s |
| A bridge's handshakes in the crowd's best second | 680 | 244 |

Three things grow. I changed two of them.

1. **Each peer reads the whole map before it dials.** That took 2.5 ms and allocated 1 MB, against 0.2 ms for 4 shards. A host has 680 returners, so that is 1.7 core-seconds at once.
2. **A bridge has less room left.** Its host is half as busy again in calm, so the line at its door lasts longer than 3 s.
3. **A line of over 3 s makes more work.** Each peer in it then [dials a second door](weak-bridges.md). It kept that place after the first door had let it in, so the second door spent a handshake on a standby while other peers had no bridge at all.
   Bridges made 459,000 handshakes until the last of 200,000 peers was back. The records do not say how many of those were second lines, and how many were invited standbys.

## What each change gained

### Reading a stored map

`BenchmarkAStoredMap` in `internal/peer` ran on one core of a busy machine, in nine alternating turns. Each row adds to the one above. No check was dropped.

| change | least, median and most, in ms | allocated |
| --- | --- | --- |
| None | 2.08, 2.54, 2.85 | 1,001 KB |
| The folder's file is decoded by the JSON library that grants already use | 1.93, 2.19, 2.61 | 1,001 KB |
| So are the facts on bridges and seats | 1.36, 1.76, 2.07 | 928 KB |
| Facts are hashed without a copy of their text, and the text is built once | 1.18, 1.65, 1.98 | 678 KB |
| Lists are sized ahead, subjects are joined without `fmt`, and bridges are sorted without a stable sort | 1.08, 1.53, 1.69 | 653 KB |

The last two gains in time are within the noise. All but the first change also serve a first start, which reads the map from a link.
The TypeScript client is unchanged, and I did not time it.

### A peer that is let in leaves its second line

Phones already did so. The peer dials its standby later, when a beat allows it, as any other peer does.
These are the slowest returns in the simulator's `crowded-door` with 3,000 peers, in seconds. It runs the real uplink and the real scheduler.

| | round trip | before | after |
| --- | --- | --- | --- |
| Seeds 1 to 6 | 2 ms | 29.9, 30.3, 30.7, 24.7, 27.3, 29.9 | 23.6, 24.7, 23.1, 19.4, 21.3, 23.3 |
| Seeds 4 to 6 | 70 ms | 13.4, 13.0, 14.9 | 11.1, 11.6, 12.7 |

The typical return is unchanged, and peers dial 2 to 9% more over the run. At 70 ms, the slowest delivery of a returner's post fell from 9.5 to 11.1 s to 7.8 to 9.4 s.
At 2 ms that did not change, and its median rose by 0.9 to 1.4 s. In the three seeds where I counted them, that median covers 15 to 35% more deliveries. I did not trace why.
This change has not been measured on real hosts. It does nothing where lines are shorter than 3 s.

## What failed, and wrong guesses

- **No second line at all** is better still in an even crowd: 20.3, 20.9 and 19.3 s on seeds 1 to 3. But it is what gets a peer past a weak bridge, so it stays.
- **Admitting no spare standby while callers wait** changed nothing in the simulator, to the millisecond. It seems that their class already gets no turn at a full door.
- **The map is not sent to returners.** A bridge sends it only if the digest in the Hello differs. The 79 KB for each peer in the cold start are mostly one map of 60 KB. In the return, one bridge's counters show 170,000 pushed messages of about 1 KB and 1,100 writes of pages in 9 s.
- **A returner does not dial for the map.** There were 1.04 such dials for each peer in the whole run, and the cold start needs one.
- **Searches through the map cost a bridge nothing.** They are under 1% of its profile.
- **Feed alarms are mostly from the start.** The bridge that was profiled had 1,162 before the clock began, and 68 more by the end.
- **Look-ups at foreign homes are a small part.** Serving them took 0.5 of the 5.6 core-seconds that the crowd added to that bridge.

## What stands in the way

- **The bridges' hosts are full, and mostly not with the bridge's own code.** In the crowd a bridge used 1.1 to 1.3 of its host's 3 cores, while the host was 84 to 91% busy. Up to the 90% point, other programs took 31% and the hypervisor 11%.
  The profile of what the crowd added is flat: 1.4 core-seconds of handshakes, 0.9 of history, 0.9 of writes, 0.6 of collection. So the next gain is in fewer packets in calm, or in a fourth core.
- **Reading the map still takes 1.5 ms,** of which JSON is a quarter and allocation another. A stored layout that needs no parsing would remove most of it, and needs a new format of the folder.
- **A first start fetches 60 KB on a link of its own,** which is one of its 3.2 handshakes. Half of that text is signatures, of which a whole map needs only one. Leaving the others out would change the wire.
