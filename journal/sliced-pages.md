# Pages in slices

**Problem.** A live message waits behind the pages of history that are already on their way. At 128 kbit/s, behind messages of 100 KB, [it took 18 s](bugs/delivery-catch-up-delays-live.md).
One such message alone takes that link 6 s, so no page of whole messages is small enough.

**Decision.** A bridge may cut a page anywhere, and send its start ahead as a slice. The peer sends a receipt for each slice. The bridge cuts once in each step of bytes, keeps two steps on their way,
and sizes a step to what the link has carried in 0.75 s. The page keeps its one seal and its compression, so the cache is as before.

The figures here were measured in [the unreleased work](unreleased-work.md), where this was first built. These are real bridges and peers on virtual time. The link carries 128 kbit/s and buffers 64 KiB, and the catch-up is 600 KB, for which the link needs 38 s.

| design | slowest live message |
| --- | --- |
| Whole pages | 18 s |
| Smaller pages, each with a seal | Not built. A picture alone is over 5 s, and each reader would cost signatures and compression of its own. |
| Slices, each written once the socket has drained | 5.5 to 6.4 s |
| Slices with receipts | 3.1 to 3.2 s. The catch-up took 38 s with pictures, and 40 s with messages of 2 KB. |

The wrong guess was that the socket would do, since it needs no packet from the peer. But a socket drains into whatever buffer lies behind it, and a proxy or a phone's carrier can hold many seconds.
Only the peer can say what has arrived. The TypeScript test runs behind a proxy that buffers without limit.

**Cost.** An answer of up to 32 KiB is as before. A larger one takes at least one more write and one receipt. One of over 64 KiB waits a round trip for its first receipt, on a new link or one that has had no read for 10 s.
By arithmetic a step then grows at least 2.5 times in each round trip of 300 ms, which is faster than TCP's own start, and reaches 2 MiB at once on a local network.
A fast link loses nothing that shows. In three runs each, in turn on three cores, `BenchmarkCatchUp` gave 365 to 403 MB/s cold with slices and 332 to 400 without, and warm 366 to 504 against 330 to 497.
The cost in a returning crowd was not measured, since the lab's phones do not ask for slices.

**Limits.** The first 64 KiB go unmeasured, so a link of under about 110 kbit/s can still make a live message late at the start of a catch-up.
A deletion [reaches the rest of a page that has begun](bugs/slices-serve-deleted-text.md), or ends the read.
A live picture, the messages that answer a join, and a tail's answers are not sliced. Clients of 0.8.2 and earlier get whole pages.
