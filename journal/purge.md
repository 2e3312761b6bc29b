# Getting deleted text off the disks

## The problem

Retention deleted records from Pebble, and a search of the data folders still found their text after 5 minutes. None of 505 MB was freed, and a
recovery copied expired text back. Deleting a post needs the same guarantee. A reading of the code showed four places where text stays:

1. Tables, until a compaction happens to meet the deletion. On a quiet bridge none does.
2. The shard's Raft log, of which 8 to 16 MiB stay for ever on a quiet shard. That is what a recovery copied.
3. Pebble's own logs, which it keeps and reuses with their old content.
4. Tables written while one of Pebble's snapshots was open, which hold the record beside its deletion. A refill held one open for its whole length.

## Tables

Format 1 sorted records by channel. Retention takes the oldest records of every channel, so each pass touches nearly every table.

| option | cost of one purge, for 312 channels and 67 GB | |
| --- | --- | --- |
| Compact each channel's front | About 20 GB, by arithmetic: 312 tables of 64 MB | Not built. |
| The same with tables of 2 MB | Still over 10 GB, by arithmetic, since a deletion is carried through each level, and each overlaps ten times as much of the next | Not built. |
| Encrypt, and destroy keys | Nothing, but it frees no room, and one post would need a key of its own | Not built. |
| Sort records by time alone | One table, but a catch-up then reads a 32 KB block for each message | Not built. |
| Sort by period, then by channel | The oldest period, which is at most 100 MB at 23 posts a second, whatever the store's size | Chosen. |

`BenchmarkRetention`, on 3,000,000 messages of 1 KB, on a busy machine: compactions wrote 72 MB for each purge, and the longest purge took 0.65 s.
A period is 70 minutes. A shorter one makes purges cheaper, and gives a two-day catch-up more than 41 places to read for each channel.
Tables end where a period does, or a flush's table would span from the oldest period to the newest and drag everything between into its compaction.

The price is an index from `seq` to period, with one entry for each channel and period, and a migration that copies every record.

Quiet periods have since come to share tables, and a backlog of expired ones is dropped unread. [Old stores](aged-stores.md) has both.

## Logs

A purge drops the applied Raft log. A seat that was away then needs a snapshot, which sends only what it lacks.

Pebble's logs could simply not be reused. Appending 2.5 KB and syncing took, at the median:

| file | two runs |
| --- | --- |
| Fresh | 476 and 381 µs |
| Fresh and preallocated | 332 and 375 µs |
| Reused | 170 and 175 µs |

Reuse [was ended later](bugs/disks-payload-forges-erasure.md), for safety. At the time, that was on every ack's path, so reuse stayed, and a purge empties the spare logs. Preallocation went: it gains little, and had taken 423 MB of an 800 MiB disk.

Views are now iterators in place of snapshots. They pin files but do not change what a compaction writes.

## The sweep

A step of the sweep read 312 cold places and their send keys on the goroutine that applies, and held acks up for 110 to 260 ms on 20,000,000 messages. It now reads on
a goroutine of its own, from one period, and takes the lock only to write. In the benchmark above, with a warm page cache, an apply waited 16 ms at most.

## The rest between purges

A purge rests for 100 times as long as it took, and at most for two minutes. On a busy machine a purge of a few kilobytes waited 0.8 s for its disk, and so put off the next by 83 s.
That keeps the promise of five minutes, but a test that needs two purges within a minute failed in about 1 loaded run of 80.

A longer wait in the test would have hidden real stalls. So the time now counts only up to what a rewrite of the whole store takes at 100 MB/s. Stores of over 120 MB rest as before.

## What went wrong

Cutting tables at periods would have cut the deletion of a whole shard into 2^32 tables, so a key without a channel runs to the shard's end. A first version
of that rule gave a one-byte key an end before itself, and the migration's flush never returned.

Resuming a snapshot needed two rules that were not in the first design. What is staged may begin after a hole that another leader still has to fill. And the log can write a
payload back over a staged record that was erased, so a channel's staged part is given up once the log moves its head.

## A feed that moves in the middle of a read

A read's range came from one seat, on a quorum's word, and its pages from whichever seat then fed the bridge. That one could have the message and lack the deletion. It was thought
to last milliseconds, but the page was cached under the new revision, so later readers got it too.

| option | result |
| --- | --- |
| Fail the read, so that the peer asks again | Built first. `TestOneBridgesFaultCostsAReadNoMoreThanADelivery` failed in two runs of three, with 2.4 and 4.3 s |
| Name the located head in `Fetch` | A revision is read after its snapshot, so it can be newer than that head. And seats of 0.2.0 would ignore the field |
| The new seat first confirms a quorum (chosen) | One more round trip, only for reads that a move has overtaken. That test passed four runs of four |
