# Catch-up

**Problem.** A returning phone has missed up to 1.1 GB, a fifth of the network may return at once, and live messages must
not wait behind either.

## Flow control

| option | verdict |
| --- | --- |
| The peer asks for each page | It cannot pipeline without knowing where pages end, and large payloads cut pages short. |
| TCP's own window | It fills the bottleneck's queue. At 100 Mbit/s a 4 MB socket buffer is 320 ms in front of every live message. |
| A fixed credit window | 1 MB is right for 100 Mbit/s and 80 ms, and wrong for everything else. |
| Credit for the measured rate times (1.25 round trips + 30 ms) | Chosen. It grows by half each sample while the window is the limit, and queues about 50 ms when the link is. |

These are arithmetic, not runs. Only the last was built.

## Storms

A place for each download, held to its end, would let a few slow phones starve the rest for minutes. So there are many
places (1,024), pages take turns on half the processors, and a read that has had 10 s gives way if others wait. It costs
nothing to stop one, because the peer resumes from its cursor. Each refused read is booked its own time to return.

Neighbours could serve a storm's history, but bridges alone can clear a 10-minute storm in about 20 s, and pages from
peers would need the same fallback anyway.

## Look-ahead

It was first tied to the reader's remaining credit, which is near zero exactly when the pipeline is full. It is now 48
pages for a lone read, and shrinks as reads share the cache, so that no page is evicted before it is sent.

## Speed on a fast link

200,000 messages came at 290 MB/s, level with JetStream, and a second read of them at over 700. In a profile of the
bridge, most of a first read was `pread` into Pebble's block cache, and much of that was the kernel's lock on the address
space. glibc was growing a heap for each of 48 loading threads, with one `mprotect` for each block.

Figures are MB/s. Those marked * are from a busy machine, with bridges just restarted; the rest are three runs of
`go -C lab/baselines run . --rows catch-up` on a quiet one.

| option | result | verdict |
| --- | --- | --- |
| As it was | 244–306; 284–293* | |
| 4 loads at once, not 64 | 463–560* | Dropped: a cold disk or a distant home needs the depth. |
| A 16 MB block cache | 484–520* | Dropped: saves need their filters and indexes cached. |
| One malloc heap, grown 16 MiB at a time | 475–551 | Chosen. A build without cgo never had the fault. |
| With that, the page cache stays at 32 MiB for a lone read | 468–561 | No faster. Kept for its memory. |
| With those, huge pages for malloc | 392–580 | Dropped. |
| The client holds 24 MiB unused while its window is large | 530–601; from 487–583* to 764–818* | Chosen. A 4 MB heap was collected about 100 times a download, and now 25. It costs 20 to 60 MB while it lasts. |
| With those, a block cache of 224 MiB, not 384 | 562–594 | Dropped: inside the spread, and four full memtables would leave no cache. |

That is 1.85 times JetStream's 294–342, short of twice. The first guess, that the page cache's fresh memory was the
cost, was wrong. Frames cannot be pooled in the client, because payloads point into them and callers may keep those.
Not tried: fewer copies in the sender, and a second stream.

## The newest messages

A `Locate` at the bridge's own seat went over the feed link, behind whatever a new feed repeats. It is now a direct
call. That left a fresh client's 20 channels at 12 ms: about 3 to connect, 2 to find the positions, and the rest for a
read that locates its ranges a second time.

## The malloc options, set from Go

They were first set by a C constructor, before any thread existed. The system is to be written in Go, so the calls moved to
`init`. That cost a third: 511, 522 and 544 MB/s at 454e926, and 348, 352 and 355 after it, run alternately. The same commit
also stopped pacing small reads, so the cause is likely and not isolated: by `init`, the runtime's threads already have heaps
of their own. Not yet tried: a build without cgo, as the release archives are, and glibc's own environment variables.
