# A bridge has two halves

**Problem.** `Bridge` had 115 methods in 32 files, and seven types embedded it, so any code could reach any field. A gateway needs the part that serves peers without Pebble and Raft, and nothing said where that part ended.

## The cut

`internal/bridge/serving` has the sessions, the roster, the feeds' reader, trunks, history, signals, state, the forwarding of sends, and the maps and bans in memory. `internal/bridge` has the seats, the feeds' sources, other bridges' requests, the notes on disk, healing, forces, backups and operators' links.
`test/layout` fails if `serving` comes to depend on Pebble or Raft.

`serving` reaches the other half only through `Local`, which has four parts. A server begins with all four empty, and `rights_test.go` runs one that way.

| part | methods | the bridge's type |
| --- | --- | --- |
| `Seats` | 7 | `localSeats` |
| `MapStore` | 3 | `mapKeeper` |
| `BanStore` | 1 | `banFiles` |
| `Marks` | 4 | `markKeeper` |

The other direction is wide: the seats' half uses the server's exported parts, and shares its lock.

## Options

None has a figure, since no behaviour was meant to change.

| option | outcome |
| --- | --- |
| Leave the list of other bridges' inbound links with the seats | Rejected. Each new ban and map goes to those links in the turn that enforces it, which would have needed four more calls in `Local`. Gateways will need such links too. |
| Let the seats' half adopt maps, and tell the server | Rejected. An empty `Local` would then adopt none. The server keeps the order of the steps, and the store only writes. |
| Give the seats' half a lock of its own | Not tried. It passes sends on over the server's trunks, and its marks are judged in the turn that takes a feed's word. |
| Move the files of bans and marks along with their logic | Rejected. They are written through Pebble's file system, which tests use to inject faults. |

## What was not expected

The roster and the feeds already imported Raft, through `home/admit`, for a check of a send's lateness. Those checks are now `home/intake`.

Two steps of adopting a map changed places. The sources get its limits just after the feeds and the roster have it, and no longer just before.

## What a gateway still lacked

[Gateways](gateways.md) now have all of these.

- Its own rule for when it has all bans. `reviewRecovery` asks the seats, so it is in their half. `Bans.Compare` takes the rule as an argument.
- The real holders of healed shards, which come from the healer in the seats' half.
- A status and most metrics, which are gathered there too, and the inbound census.
- A roster that admits peers of a shard in which it has no seat.

## Counters that began at their first event

`shardline_attempts_total` had no series for an outcome until that happened, so `rate` missed the first burst of refusals, and so did the alert on them. Every outcome now starts at zero, which adds up to 14 series to a bridge.
