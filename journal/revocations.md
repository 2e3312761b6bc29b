# Revocations

A grant could not be recalled: a banned user saved 712 posts and read 710 private ones in the next 10 s.

## Where they are kept

| option | verdict |
| --- | --- |
| In the map | The network's key is offline, and every ban would send a map to every peer. |
| As messages of a reserved channel | Raft would save them, but retention deletes messages, one home's stall would stop all bans, and a forced epoch could undo some. Not built. |
| **A set that only grows, on every bridge** | Built. Bans commute, so no order is needed. The bridge that takes one hands it to all. Each also compares a digest with another four times a second, and fetches the buckets that differ. |

A call succeeds when two seats of each shard that is up have the ban on disk. Two bridges anywhere would not do, since a bridge that
restarts must know whom to ask: it admits nobody until it has had the bans of a quorum of some shard.

## How relays learn

| option | verdict |
| --- | --- |
| Shorter tickets | A signature and a packet for each member and channel, every 2 s. |
| A version in each round, and a relay that is behind serves nobody | Each ban would stall every relay until it had fetched the list, and it must be told whom to drop anyway. Not built. |
| Bridges name the user's device keys | Only the bridge that issued a ticket knows the key, and it may have died. |
| **The ticket names the user; bridges send relays the hashes of users banned lately** | Built. It costs nothing while nobody is banned, and one write to each relay in 600 ms however many are. |

Beats are 1.6 s apart, which leaves too little of 2 s, so bans have a sweep of their own. A relay does not learn the channel or the time, so it
refuses all of that user's tickets for 12 minutes. A user who is banned in one channel, or let back in, is fed by its bridge meanwhile.

## Measured

On one busy machine, with every node its own process and 200 posts a second in the channel (`TestABanStopsPostsReadsAndDeliveriesWhileABridgeFails`):
with the user's bridge killed just before, the last post was saved 13 to 54 ms after the command began, and the last delivery came within 23 ms (four runs).
With it frozen, nothing was saved or delivered after the command began. A post that the peer had handed to the frozen bridge ends as unknown after 12 s.
That run also showed that sends which no bridge would answer ended as refused, and they are now denied.
A relay dropped a banned child that no longer heard its bridges after 16 to 130 ms, in 22 runs of ten peers in one process. With thousands of relays on a
bridge the sweep takes its full 600 ms, which only the roster's own test has shown.
