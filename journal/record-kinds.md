# Adding features without breaking the wire

## The problem

A review showed that a seat saved a send with an unknown field as a plain post, so a new kind of record would have forked the hash chain in the middle of a rolling upgrade.
Both clients rejected a whole run for one unknown record. And three hand-written copies of a send, in the outbox, at the bridge and at the leader, each dropped any field that it did not name.

## A send's content

| option | verdict |
| --- | --- |
| The content is only what the sender signs: kind, channel, key, salt and payload | The log also needs the user, the expiry and the order, so the leader would still copy fields by hand, and stored logs would need a second decoder. |
| Three nested messages, for the signed part, the logged part and the routing | It is exact, and every use of a channel's name would be three steps long. |
| **The content is all that is logged** | Chosen. It keeps the old field numbers, and the old `deletes = true` reads as kind 1, so logs of formats 1 to 5 need no migration. |

The price is that the sender's and the bridge's fields lie in one message. The bridge overwrites its three. The outbox's one remaining copy goes by the schema.

The first plan had a bridge refuse a content with unknown fields. But links drop those as they decode, which keeps a peer from padding frames that bridges must pass on. So a content names the level that its fields need.

## Kinds

A kind may need to be erasable, and a client must then hash its erased form without knowing it. So the high bit of the kind's byte means erased. The post keeps its old byte 3, which leaves kind 2 unusable.

A home counts every record toward a history's limit. A page of only unknown records would then be empty, with more to come and no message to go on from. Clients therefore ask again until the limit is filled.
Having the home count only some kinds would take an index, or a scan where there is a subtraction now.

## The level

The level is in the log and not in the map, because the map's key is offline, and because every seat must change its rules at the same entry.

It is not raised while a seat is vacant or moving. The bridge that is away is most likely the one that is being upgraded, and if that fails it must be able to come back with its old release.

A seat that lacks the level goes dormant. Ending the process would have been simpler, but one move to a bridge that had not been upgraded would then take down all of that bridge's other seats.

All of release 0.7.0 is level 0, so it logs no level at all.

## Testing it

A table of kinds that tests could replace would have had to pass through the bridge, the group, the store and the simulator. And in one process the clients would have known the new kind too.
So the test compiles a second program with `go build -overlay`, which adds one row to the table. Real bridges are upgraded to it under load, beside peers and a TypeScript client that are not.
