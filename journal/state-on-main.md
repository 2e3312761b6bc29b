# State on the released store

[State](state.md) was first built on a store that was never released. It had three known wrong answers: a force could leave
an entry empty, an old backup could revive a cleared value, and an erasure could miss values. All three came from one
choice, which was to treat a replaced value as a deleted message.

## The options

| | a replaced value | a cleared value | result |
| --- | --- | --- | --- |
| f05bfba8 | A tombstone, which expires at a horizon | The same | The tombstone travels to other bridges faster than the write that replaced the value. A force from a copy without that write deletes the only value that it has. After the horizon, a backup revives what was cleared. |
| Tombstones for good | One for each write | The same | Not built. It mends the backup and not the force, and a read marker would add a tombstone at every write. |
| **Chosen** | No tombstone | One lasting tombstone for the entry, which a later clearing replaces | A copy that lags keeps the older value, which is what it had acknowledged. The set grows with the entries that were ever cleared, and not with the writes. |

A clearing's tombstone is a hash of the log, the name, the owner and the message, so it names nobody and may outlast an
erasure. It has the form of a trace, which every released store already keeps and passes on.

## What follows from it

- **Order is by first ID.** A value is written again when its log is trimmed, and when `network recover` saves it. Both copies
  carry the first write's ID, and the index keeps the later first ID. So a recovered value cannot overwrite a newer one.
- **A copy that no log reaches has older values than any tombstone names.** `endedValues` judges them from the set alone: the
  entry was cleared since, its user was erased, or its message was deleted or has expired. Former seats, lagging seats,
  spares, following backups, damaged folders and stranded posts all ask it.
- **A restored copy looks for such values before it serves** (`AddWithdrawn`).
- **Only the leader judges whether a value's message exists.** Copies erase at different times, so each judging for itself gave different chains.
- **State is feature level 2.** A shard takes no write until all its seats know of it, and a following backup that lacks the level waits for its upgrade.

The cost is that a replaced value stays in idle copies until its entry is cleared, its user erased or its message gone.

## The unreleased folders

f05bfba8 numbered its stores 8 and 9, as main later did for other things. Its shards all reached a feature level above 0,
and no released store before 11 has one. So a folder of format 8 or 9 with a level is refused, with no key changed. Pebble has by then rewritten some files, and f05bfba8 still opens it.

## Left out

The store's speed work, the waiting line's rewrite and the tail that asks ahead. Their entries are marked.

## The design in short, as of 0.11.2

Each channel has a **state log** beside its messages. A write is a record in that log, so it is saved, copied and backed
up as posts are. Each seat builds its own **index** from the log, and erases the values that have been replaced.

A replaced value leaves a **print**, by which the leader tells a repeat from another value. That is a short hash under a
secret that only the entry's current value unlocks. So once the entry is cleared, nobody can test a guess against it.

Seats delete the records from before the **horizon**, which lies about 35 days back. The leader first saves again any
value there that is still current, so followers can get it again, unchanged.

For all followers of one prefix, a bridge asks the channel's home at most once a tick (400 ms by default). The more
followers there are, the longer each waits, up to 2.4 s, and the more changes merge into its answer.

Equal reads at one bridge share a request to the home, and so do followers that catch up from the same place. A seat that
is still building a channel's index, as after a refill, has the other seats answer.

Changes come in batches of up to 128 KiB, or up to 1 MiB over a link that takes them quickly. Over HTTP, an id without an
event can come before a batch, so that a client which is cut off in the batch is reset if that is lost. A busy home serves first the
users whose reads have lately cost it least, in rows and bytes. It tells a read that has waited for a second to retry.
