# Transport

**Problem.** A peer receives about 7 messages a second, so nearly every message wakes a sleeping process. The baseline
study had already shown that the wake-up, not the bytes, is the cost: a bare TLS relay tree spends 109–137 µs a delivery
before any signature check.

**Options**, from that study (500 processes, 20 posts a second, one Ed25519 check a message):

| transport | CPU a delivery | resident |
| --- | --- | --- |
| crypto/tls over TCP | 165–193 µs | 11 MiB |
| a bare libp2p host | 204–218 µs | 25 MiB |
| QUIC (at 5 posts a second) | 501–602 µs | 13 MiB |
| GossipSub | 850–950 µs | 26 MiB |

We took TLS over TCP. What we give up is hole punching, which fails about 30% of the time anyway, so nothing could have
depended on it.

**What we built on it.** The study's tree had a reader and a writer goroutine for each link, with a queue between them.
We have no writer. The goroutine that reads a frame runs the core under one lock, and then writes to the children itself,
without blocking. Only what the kernel will not take goes to a short-lived goroutine. On Linux the reads and writes are
raw system calls, since an ordinary one wakes the runtime's monitor thread. The first version, with its beats, chain, mesh
and three bridges, cost 189 µs a delivery in that set-up: inside the range of the bare tree, which does none of those.
We did not measure the two choices apart.

A profile of 100 peers under the traffic model put 29% of their CPU in the seal's signature check, 24% in system calls
and 4% in the chain's hashes.

**Large frames.** crypto/tls makes a system call for each 16 KiB record, nine for a page of history. Gathering them into
one write, and reading ahead inside a large frame, was meant to speed up catch-up. On a quiet 8-core machine it barely
showed: 408 MB/s before and 415 after with cold caches. Wrong guess: the limit there is the first touch of fresh memory
on the bridge, and with warm caches (789 MB/s) it is the single TLS stream, at about 1 µs a kilobyte at each end. We kept
it, because between machines a packet costs far more than its bytes.

**Not built.** A second connection for downloads would keep pages out of the live link's socket, but not out of the
bottleneck's queue, and costs two more round trips. A credit window sized to the path does both jobs on one link.
