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
And a storm of 1,000-message reads on one busy machine sometimes took 9 to 10 s, not 1 to 2, so small reads are not paced.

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

**Still open.** The last run shows that the pass before it had no margin. The late deliveries were on the machines that
spend the most CPU for the same work. Not yet tried: a profile of such a machine during the heal, and spreading the posts
that cut-off senders have queued, which are 3.6 s of the whole network's traffic arriving within about a second.

## One full shard

10,000 peers on a crowded machine changed state thousands of times a second, with no posts. Every frame took the bridge's one
lock in turn, so a feed got one frame for each round of thousands of waiting peers, went stale, and sent them to another
bridge to join again. Peers now line up before the lock, and feeds and beats do not. That is a reading of the code, not a
trace. On 41 machines the same trace then held, with a slowest delivery of 89 ms. An earlier try on 9 machines, before the
change, gave no verdict, and the crowded single machine was not tried again.
