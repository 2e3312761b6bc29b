# A replaced value leaves a print that its entry's current value unlocks

## The problem

A home [acknowledged any value](bugs/state-reused-key-of-replaced-write.md) that another device sent under the key of an ended write. To answer rightly it must compare with a value that it has erased.
But nobody with its disks may confirm a guess at a value that has been cleared or erased, and every overwrite pays for whatever is kept.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Refuse both the repeat and the other value | A backend's true repeat through a second peer is the case that send keys exist for. It would fail a quarter of a second after any overwrite. |
| Derive the salt from the caller's send key, which every repeat has and no record does | It stores nothing, and works in every copy. But callers choose keys such as `vote-7-ada`. The hash is in the chain and cannot be removed, so an erased yes or no could be read off the disk. |
| A plain hash of the value in the record or the index | A clearing would have to find all of an entry's hashes, and purge them from spares, former seats, backups and damaged folders. |
| Hashes in memory only | A restart is just when repeats come. |
| **A hash under a secret of the entry's, which is stored locked by the current value's salt** | |

Every copy already erases the current value's salt when its entry is cleared, its user erased or its message gone. That loses the secret, so the prints need no purge of their own.
An overwrite unlocks the secret with the old salt and locks it with the new. An entry that is never overwritten stores nothing. A print has 12 bytes, and goes when its record is trimmed.
Four of those bytes show that the secret is the same. Without them, a repeat after a clearing and a new value would be called another value.

## What it cannot do

Prints lie in the index, which is never copied. So a seat has none for values that were replaced before it was refilled or forced, or by an earlier release. The sending device can still prove its own repeat by its salt.
Any other gets `superseded`. That is deliberately no `key_reused`, for which the manual advises a new key. On the wire it is `CODE_INVALID` with a flag, so that an earlier client does not follow that advice either.

No seat's log depends on a print, since a used key saves nothing whatever the answer. So this needs no feature level, and holds as soon as a shard's leader is upgraded.
