# The size and threads of a peer process

**Problem.** A peer in five channels should stay under 20 MB resident. `shardline peer` measured 26 MB
(`go test ./e2e -run '^$' -bench PeerProcess`).

**Wrong guess.** I expected the heap, or the start-up work of Pebble and Prometheus. `smaps` showed 3.6 MB of private
memory at the start and 21 MB of mapped files, nearly all of it the program's own text and read-only data. The kernel
maps whole large folios on a fault, so almost the entire binary counts as resident, used or not. It is shared between
processes: the proportional size was 5.3 MB.

| option | resident |
| --- | --- |
| The whole program, idle | 24.6 MB |
| Without cgo, idle | 23.4 MB |
| A copy written in 4 KB pieces, so that its folios are small, idle | 21.0 MB |
| The whole program, in five channels | 26 MB |
| `shardline-peer`, which links no store, Raft or metrics, in five channels | 14 MB |

**Choice.** A second program from the same commands. Small folios, or unmapping the text after the start, would change
the figure and save no memory. The whole program cannot get there: its text and read-only data alone are 20.7 MB, and
the linker already drops its unused methods.

`up` runs its peers from `shardline-peer` when the same version lies beside it, as in a release. In five channels they
are then 14.4–14.5 MB resident with 2.3–2.6 MB private, against 24.8–25.1 and 3.5–3.7 (two runs each). Under `go run` there
is only the whole program. Having `up` compile the other would add an 11 MB file to memory to save 9 MB over eight peers.

The side-by-side run had the same flaw: GossipSub's peer was a program of its own, and ours was the whole lab, at 28 MB.
It now runs `shardline-lab-peer`: 11.3–11.4 MB against GossipSub's 25.4–25.6, in three runs each.

**Threads.** CPU for each delivery, streamed over HTTP at 20 messages a second, with the settings run side by side:

| `GOMAXPROCS` | quieter machine | busy machine | private memory, quieter run |
| --- | --- | --- | --- |
| 1 | 233 µs | 236 µs | 5.7 MB |
| 2 | 229 µs | 315 µs | 5.5 MB |
| 32 | 257 µs | | 7.6 MB |

One thread is never much worse, so it is the default. In a profile the seal's check is 38% of the CPU and the HTTP
stream 23%, over half of which is the write itself.

## Packed peers

`shardline-lab trace --peers 10000 --rate-factor 0.333 --duration 40s --seed 72`, the daily mean, played with
`--warm-up 12s` on 8 cores at ef10ba2. One run each; every promise held.

| `--peers-per-process` | private memory a peer | open files a peer; in the fullest process | CPU a peer a second |
| --- | --- | --- | --- |
| 100 | 0.53 MB | 13.3; 1,736 | 251 µs |
| 1,000 | 0.47 MB | 13.2; 15,163 | 235 µs |

The slope is 0.46 MB a peer, and 0.43 between 50 and 500 with 4,000 peers. It includes the lab's own records, and not the
kernel's memory for sockets. Each peer holds its own map, which with 192 bridges adds 0.1 MB. Nothing had to be reduced.

By arithmetic, 2,000 cores then hold a million: 768 for the bridges, and 812 peers in one process on each of the rest, with
0.5 GB, 0.2 of the core and 10,700 files. A peer dials at most two bridges and two neighbours a channel, so the mean cannot
pass 20 files, or 16,300 a process. An ephemeral port is taken once for each destination, and a machine has no more links to
one destination than it has peers. A bridge has at most 13,200 links in the simulated million. The lab's own process takes
0.4 GB to read that trace.

## Sends without an answer

One HTTP client got "broken pipe" on starved cores. Two causes were found, and either gives that.

**Spare connections.** A pool dials for a request that another connection then serves, and keeps the new one. `ReadTimeout` runs
from the accept, so such a connection was closed after 10 s, where a used one had 5 minutes. With 40 Go clients that each sent 60
requests at once, and 60 more 10 s later, on one busy core, 31, 19, 24 and 14 of 4,840 failed. With the body's 10 s counted from
the headers, none did in four runs. A bridge's ports keep the short limit, since strangers can reach them.

**Unread bodies.** Python's `urllib` writes a whole body before it reads, and for 8 MB got a reset in place of `413`. A request
that is turned away now has up to 64 MiB read first.
