# A move carries the send keys that have no text

## The problem

After an export and an import, [the repeat of a replaced write overwrote the later value](bugs/import-forgets-keys-of-replaced-writes.md).
A network holds such keys in two places. A state log keeps the erased record of each ended write for 35 days. A forced shard's tombstones hold the keys of what the force has lost.

## The options

Only the last was built, and nothing was timed.

| option | why not |
| --- | --- |
| Refuse unknown keys for 30 days after an import | A repeat says nothing of its age, so that would refuse every write. |
| Make every key a tombstone, as a stranded write's is | The set never shrinks, and with read markers there are far more keys than entries. A hash of the whole key also could not follow a message to its new ID. |
| Export the erased records whole, so that their devices get acknowledgments | The salted hash of an erased value would leave the bridges, for a nicer answer to one device. |
| **Each key goes back where it was** | |

An ended write becomes an erased record ahead of its entry's value, so the ordinary rules answer repeats and trim it. The new network's ages begin at its start, so the key lasts no shorter.
The record has no sender. With the true sender and a new salt, that device's honest repeat would be called another value, and it would be advised to take a new key.

A key that only a tombstone holds may name no channel, so every shard gets it, as a step of the import. Only a shard that has had such a step looks for these keys before a send.

An export lists the keys before the entries. Otherwise a busy entry's ended write could be later than its exported value, and would end that in the new log. The import refuses such a file.

`export --state` has the keys by default, since a move without them gives wrong answers. `--keys=false`, `--user` and a plain export have none.

## What it cannot do

- The answer is `superseded` even where the old network would have acknowledged, since prints do not move.
- Writes about a message that has gone are left out. Their repeats are refused as invalid, and write nothing.
- A held key's hash covers the ID by which a stranded write named its message. Sent under another ID it is a new write, as in the old network.

## The lines of an export

A line with `ended` or `held` is a send key alone, which only an export writes. It has hashes and no text. `ended` stands
for a write that was replaced or cleared, and `held` for a write or a deleted post that a force has lost, or for an ID from an earlier move that such a key may name. The new network
holds these keys for at least as long as the old one would have. There, the repeat of such a write gets `superseded`, and
that of a deleted post `key_deleted`. A write about a message that has gone, or by its old ID, is refused.

The event id of an HTTP stream of over 32 channels that 0.9.0 wrote gets a `reset` after a move.
