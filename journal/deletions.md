# One set of deletions

## The problem

A force begins an epoch from one copy, which can be older than a deletion. Five mechanisms made up for that, each added for one bug:

1. A seat with a later copy told the survivor the deletions that it had beyond a stamp.
2. A bridge that the force had unseated sent its own to the new leader.
3. The survivor saved a deletion for each erased message that lacked one.
4. The survivor remembered, in memory, the deleted messages that it gave up as damaged, and held their keys with new deletions.
5. The operator's command ran each `erase` again once the shard was running.

All five read deletions out of a copy of the shard, and a force is the very thing that discards copies. So each had to decide which copy to ask and from which stamp, and model-run testers found cases that each got wrong.
Four were still open: [a deletion in a spare](bugs/final-unseated-spare-keeps-deletions.md), [a post that is lost with its deletion](bugs/force-lost-deleted-post-frees-key.md),
[a key in damage that is given up](bugs/keep-second-give-up-frees-held-key.md), and [a restore of all three seats](bugs/K12.md). A design review counted the five, and suggested one set that merges on contact.

[The manual](../docs/deletions.md) describes what was built. This entry has the choices.

## Who holds the set

A tombstone took 375 bytes with its two indexes, in `BenchmarkDeletions`, with names of 12 to 26 bytes. The share of posts that get deleted is a guess; the table takes 1%.
At 3,000 posts a second that is 946 million tombstones and 355 GB a year, beside 284 TB for three copies of the posts. The rest is arithmetic.

| holders | a year, on all bridges together | |
| --- | --- | --- |
| The three seats | 1.1 TB | A restore is needed just when their disks are gone. |
| Every bridge, as with bans | 355 GB on each, so 36 TB on a hundred | It grows with the square of the network. Bans are few, and deletions are not. |
| The seats and two other bridges | 1.8 TB, or 0.6% of the posts | Chosen. In a network of up to five bridges that is every bridge. |

The two are chosen by rendezvous hashing, without regard to zones. The survivor still asks every bridge, since a map may have changed.

## How a contact stays cheap

Bans compare a hash and then send everything, which would be gigabytes here. A Merkle tree over the set would cost a read and a write at each level for every deletion.
Neither was built. Each bridge instead numbers its tombstones as it learns them, and the others keep a cursor. The place includes a running hash, because a restored bridge counts the same numbers again.
The price is an echo: a tombstone crosses each pair of holders up to twice.

## Outside the log

The set could have been part of the replicated state, with entries that add to it. But the bridges that matter have no seat, and a seat must keep its set when it discards its state.
So seats can differ in what they know, and applying an entry must never consult the set. Only a leader does, before the log, and a survivor, which begins its epoch alone.

Holding a lost post's key costs the leader one more look-up for each post, 2.1 to 2.3 µs beside 10,000 tombstones. A shard that was never forced skips it.
An earlier idea was to hold the key with a record in the chain. That would have named an ID whose `seq` the new epoch uses again, and clients erase by `seq`.

A retry of such a post gets the error for a deleted message even if it is provably the same post. An acknowledgment would name an ID that no reader will ever see.

## What retention lets go

A tombstone goes when its message expires. At first it left nothing, and [a restore could then undo the deletion](bugs/operator-restore-expires-given-erasure.md), so it now leaves a trace. We considered keeping the cutoff in the set as a floor, so that no restore could bring expired text back.
But a restore is the only remedy for a retention that was set too short by mistake, and the floor would destroy it. So only the cutoff of the shard's present epoch counts anywhere.

## What it costs

| work | measured on three shared cores |
| --- | --- |
| The survivor's pass through the set | 17 to 18 µs for each tombstone, with the store in the page cache |
| Finding the deletions of an older format, once at the upgrade | 440 to 520 MB of posts a second, likewise |
| The first reading of a `damaged-N` folder | 221 to 239 MB a second with an empty set, and 152 to 157 once it also merged the folder's tombstones and looked each record up among them |

The upgrade could have read in the background. A force would then have had to wait for that, or go without, which is one more case of the kind that this change removes.

## Wrong guesses

- We first dropped the erasures in the operator's folder together with their repeat. That would have brought an erased user's posts back after a restore of every bridge, which is what backups are for.
  The folder is now one more holder. It hands its erasures over before the epoch begins, under the network key's signature, since a survivor cannot yet know which operators' grants are revoked.
- Matching a retry by its salted hash does not work, since each attempt has its own salt. The match tries the nearby salts, as the test for a repeat does.
- Searching all bytes of a damaged folder for what looks like a message seemed safe, and was not. See [K13](bugs/K13.md).

## How it is tested

Half of the group simulator's random runs delete, merge between random pairs, and force from a seat that was cut off. Their checker goes by acknowledgments and by the messages on the disks, and never reads a set.
With the survivor's deletions switched off 6 of 300 runs failed, with the held key 3, and with the deletion of a saved retry 1. Unchanged, none of 2,000 did.

On real processes, five bridges ran on file systems that were shut down without a flush. Each round cut the power under posts and deletions, lost all three seats, and restored an older backup.
With the outside bridges running, no deleted text was served. When they started after the force, the 28 to 89 deleted messages that it had brought back were gone again 0.5 to 1.6 s later.
