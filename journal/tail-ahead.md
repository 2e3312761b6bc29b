# A tail asks ahead, and what holds history back

> **Not in.** Asking ahead belongs to [the unreleased work](unreleased-work.md), and is not in the product yet.

**The problem.** `export` of one large channel ran at two fifths of the speed of `history`. Each request names where the last answer ended, so reading the disk, the quorum's word and the way to the peer all took turns.

Each change was added to the one before it. The figures are `BenchmarkExport` on four cores of a busy machine, as a share of `history` in the same run.

| change | share |
| --- | --- |
| None | 0.37–0.45 |
| The seat reads the next answer while the last one travels | 0.48, 0.51 |
| The peer sends up to five requests ahead, each of which names the request that it follows | 0.54, 0.65 |
| A bridge calls its own seat directly, and gets the quorum's word while it waits for the place | 0.66, 0.67 |

The last row was timed before the quorum's word was moved. In three final runs in turn with 0.8.0, an export went from 161,000–233,000 messages a second to 313,000–375,000, beside 489,000–540,000 for `history`.
With round trips of 100 ms between all nodes, 31 MB took 5.7 s in place of 12.6, on virtual time.

**Options that were not built.** The bridge could fetch ahead unasked, with no change to the wire. But it could then serve text whose deletion was acknowledged before the request came.
The seat can read ahead safely, because it sees its own deletions, and reads such a channel's messages again. Larger answers would make live messages wait behind them.

**What is left of the gap.** By the costs below, one goroutine at the seat needs about 2.3 µs to read, hash and merge a message, where history loads its pages on all cores. That one core is deliberate, since tails must leave the processors to delivery.
If the seat is on another bridge, each answer still waits for its own round trips between the bridges.

## History itself

The target is twice JetStream's catch-up. On 32 idle cores, single runs gave 496–574 MB/s against 315–319, which is **1.6 to 1.8 times.** On four cores it was 513 against 391. HTTP reaches 0.8 to 0.94 of the Go package. Nothing was changed.

On four cores a message costs the bridge 3.5 µs and the client 2.3, so those cores could carry 700 MB/s. The profile is flat: the store 1.2 µs, hashing 0.7 on each side, and encrypting and writing 0.85.
On 32 cores the one goroutine that encodes, encrypts and writes a link's pages takes 1.2 of each message's 1.8 µs. A larger heap (`GOGC=800`) gave 550–591 MB/s, so the collector is not the cause.
More would need a large read to use several links. A phone's link is a hundred times slower than this, so that was not built.
