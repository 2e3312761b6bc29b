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

## Clocks that no bridge has seen

`revoke` spared the grant of a fast backend that no bridge had lately seen ([K15](bugs/K15.md)). Only the last option was built.

| option | verdict |
| --- | --- |
| Revoke five minutes ahead, and have a new grant name the revocation that it follows | A backend that does not add the claim locks its user out for five minutes. |
| Derive the `identity` that the backend signs from the revocation | It proves a grant new with no change of the backend. But it breaks backends that know their devices' keys, and grants in files. |
| The client says when it got each grant | A revoked user can lie. |
| Extend the revocation through the first early grant's date | A backend with the right time could not let the user in until then. |
| **Void the first early grant's date alone** | It costs a user whom that backend grants again one more call, a second later. |

## Telling a backend's yes from its no

A backend that goes on granting gives void grants until its clock has passed the revocation, and clients took those for its no.

| option | verdict |
| --- | --- |
| A void grant is no verdict for 2 s | Built first. Revocations in a row used the 2 s up, and so did a clock that was behind. In Go it delayed a subscription's denial to 5 to 9 s, and was taken back. |
| **The rejection names the revocation, and only a date that stands still for 1.1 s is a no** | Built, in both clients. It needs no guess at the clocks' difference. |

With a backend a minute behind, a Go peer's waiting post then ended unknown. My guess was that it had crossed a refused `Hello`, and closing such attempts changed nothing, since a peer sends none before its welcome.
The outbox calls a send unknown when it has had no link for all of its time. The peer now refuses such a post at once, with the wait as its hint.

## Beside vacant seats

A vacated bridge may not know that it is, and one that saved a revocation must not count for its old shard. Committing a barrier through each shard would settle that, but `revoke` would then fail wherever no leader is elected.
So each bridge names every shard's holders after it has saved the ban, less any that it has begun to vacate, and a shard is reached when two savers are named by all who know its latest seating.
The first of those two to be vacated needs the other's log, and bans go ahead of entries on every link. This is argued and not model-checked.

A starting bridge counts the same holders. Its wait for most bridges still counts the map's seats, since two majorities of different sets need not meet, but it ends as soon as all present holders have answered.

## Measured

On one busy machine, with every node its own process and 200 posts a second in the channel (`TestABanStopsPostsReadsAndDeliveriesWhileABridgeFails`):
with the user's bridge killed just before, the last post was saved 13 to 54 ms after the command began, and the last delivery came within 23 ms (four runs).
With it frozen, nothing was saved or delivered after the command began. A post that the peer had handed to the frozen bridge ends as unknown after 12 s.
That run also showed that sends which no bridge would answer ended as refused, and they are now denied.
A relay dropped a banned child that no longer heard its bridges after 16 to 130 ms, in 22 runs of ten peers in one process. With thousands of relays on a
bridge the sweep takes its full 600 ms, which only the roster's own test has shown.
