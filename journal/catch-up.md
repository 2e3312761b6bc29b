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
