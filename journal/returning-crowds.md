# A fifth of the network returns

**Problem.** At 50,000 peers on 64 four-core machines, steady load and bridge faults held from the first run. Two things did
not: 10,000 peers returning after ten minutes, and the heal of an 18 s partition of as many. Neither had failed on one
machine or in the simulator, which gives processors and links no cost. Nothing was lost in any run; deliveries were late.

## Returning after ten minutes: 43 GB of history

One trace throughout.

| bridges | all caught up | the others' slowest | late |
| --- | --- | --- | --- |
| Each reader limited only by its own credit | 10.4 s | 7.4 s | 171 |
| Also at most 10 MiB unacknowledged over all readers | 10.7 s | 5.5 s | 19 |
| Also slowed while the bridge's own probes come back 40 ms late | 22.0 s | 1.93 s | 0 |

I guessed that a queue at the bridge was the cause, and that bounding the bytes in flight would end it. It left the
throughput at 4 GB/s and helped only a little. Backing off on a measured delay worked, whatever resource was short. A fixed
rate was the other choice, and was not built: it would have been tuned to one kind of machine.

The pace then hurt two other cases. Peers that chase a very fast channel read it as history, so the pace is lifted for them.
And a storm of 1,000-message reads on one busy machine sometimes took 9 to 10 s, not 1 to 2, so small reads were not paced.
[Priorities](catch-up.md#live-messages-in-a-storm) then replaced that, and a crowd now starts slowly. At 50,000 peers (b9c18f0) all had caught up in
22 s, the others' slowest was 1.36 s, and the crowd's own live messages took 0.98 s at most, where they had taken 10.

## The heal

The cut-off senders' clocks start at the heal. Their machines are about 60% busy before it, with 782 peers each.

| peers with nothing to send | meshes of those who return | slowest | late | heal was late by |
| --- | --- | --- | --- | --- |
| dial like the senders | at once | 10.2 s | 22,114 | not recorded |
| wait 0 to 10 s more | at once | 5.3 s | 330 | 1.9 s |
| the same | at once | 5.8 s | 163 | under 0.5 s |
| wait 0 to 1.5 s more | within about 3 s | 7.3 s | 357 | about 1.7 s, and one machine lost links |
| wait 2 to 3 s more | within about 3 s | 8.2 s | 897, with two records not yet fetched | 1.7 s |
| the same | over about 40 s | 4.0 s | 0 | not late |
| the same, with a new seed and new machines | the same | 6.7 s | 169 | not late |

A long wait got the senders through, but made late the idle peers that had missed nothing and so were owed the next post.
I tuned that wait twice before adding up the work: a return is one handshake, and the mesh that follows is about seven, at
both ends. The bridge can push to those peers for half a minute at little cost, so that is the part to put off. Three of the
runs were also spoiled by my own schedule, which healed the cut late; the lateness was over 5 s without it in two of them.

The last run showed that the pass before it had no margin. Its late deliveries were on the slowest machines.

### Making the return cheap

A 50,000-peer run is too dear to iterate on, so I looked for a smaller one that fails. It has 11,730 peers at the same 782 a
machine, 3 bridges, and three of the 15 peer machines cut off for 18 s. That passed (2.7 s), and passed with the lab held to two
of the four cores (1.8 s). It failed like the large run once a real-time task took half of every core on the cut-off machines.
All rows below have that task, and one trace.

| version | machines | saturated for | slowest | late |
| --- | --- | --- | --- | --- |
| 09c9e4e | used before | 7 s | 7.2 s | 158 |
| An exile drops its neighbours; the bridge gathers its pushes; idle peers wait 0.5 to 1.5 s, not 2 to 3 | fresh | 5 s | 5.8 s | 1,662 |
| The same | two used, one fresh | 3 s | 3.6 s | 0 |
| Also: meshes wait 4 s, idle peers 1 to 2 s, a smaller read-ahead, a faster signature check | fresh | 2 s | 2.2 s | 0 |

The last row changed four things at once, so their shares are not known. The profiles showed three costs.

- **Repairing the old mesh.** A machine of 782 peers opened 3,200 connections in 4 s. Each channel of each peer found its parent
  dead, tried its lazy neighbour, and dialled the contacts that it still held. Under that load peers also missed their own
  bridge's beat, and failed over. A peer that has heard no bridge for 5 s now drops all its neighbours and contacts. Testing each
  and keeping the live ones was the other option, and was not built: a parent that jumps over a hole prunes its children anyway.
- **Wake-ups.** A bridge pushed each seal to each returned peer, up to 33 times a second for a channel. It now pushes all of a
  peer's channels together, four times a second, until that peer's mesh is due. That costs those peers up to 250 ms for 20 to 30 s.
- **Fresh memory.** A third of a returning peer's CPU was first-touch page faults, 660 KB a peer for 120 KB of history, and a
  machine's first run paid most for each. Part was a 256 KiB read-ahead buffer that was cleared whole for any large frame.

Wrong guesses: that a cheaper return would let the idle peers come back at once (the second row: the senders then shared a
saturated machine with all of them), and that a bridge's first 16 returners could start their meshes at once (they made about as
many handshakes as the rest of the crowd). Failovers first shared the returners' queue, so for half a minute after a bridge failed
every lone reconnect was gathered too.

At 50,000 peers (c7f956d) the slowest delivery after the heal was then 3.6 s, of which 1.6 s was my schedule healing late. On new
machines and a new seed (b9c18f0) it was 3.1 s, with the heal 0.7 to 0.9 s late, and at 4525f26, healed on time, 2.1 s.

Over 300 ms round trips the audit then found idle peers back in time but with their backlog 5.1 to 5.4 s after the heal. Their wait
between dials is now shorter by six round trips. Keeping 30 s of each channel at the bridge would have saved the history read
altogether, and was not built: it sends a crowd's backlog past all pacing.

The last turn then came up to 34 s after a return, and the simulator's `chaos` (seed 9000, 1,200 peers, 300 ms) failed because
meshes were still being built at its end. The first guess was turns left booked by peers that had moved on; giving those back
changed nothing. One seat had 400 real returners, so the last turn now comes after 24 s. Seeds 9000 to 9024 pass.

Slower machines later broke the 5 s in another way: see [congested links](congested-links.md).

## One full shard

10,000 peers on a crowded machine changed state thousands of times a second, with no posts. Every frame took the bridge's one
lock in turn, so a feed got one frame for each round of thousands of waiting peers, went stale, and sent them to another
bridge to join again. Peers now line up before the lock, and feeds and beats do not. That is a reading of the code, not a
trace. On 41 machines the same trace then held, with a slowest delivery of 89 ms. An earlier try on 9 machines, before the
change, gave no verdict, and on a quiet single machine it holds as well: 61 to 150 ms in six runs.
