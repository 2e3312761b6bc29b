# Work that grew with a store's age

> **Partly not in.** Parcels and merged tables belong to [the unreleased work](unreleased-work.md), and are not in the product yet. The figures are of that work.

## The problem

Nothing is deleted by default, so every network ages. A model-run tester gave bridges a year's past, written through the store's own `Apply`, and found these:

| operation | then | now | target |
| --- | --- | --- | --- |
| Refilling a year-old shard | 1.5 MB/s | 117 MB/s | 150: missed |
| The same for 64 MB, with about one message for each channel and period | 104 s | 2.4 s | |
| Turning retention on over 10.5 million messages | 705 s, with 8.7 GB written, and the disk first grew | Under 50 s, with 1.2 GB written | 300 s |
| Files of 128 quiet shards after a month | 79,000 | 1,250 | |
| Starting such a bridge after its refill; stopping it | 91 s; 162 s | 1.4 s; 0.1 s | 5 s |
| Erasing a user's 1.4 MB | 166 s, with 1.35 GB written | 49 s, with 1.3 GB written | Near the floor: missed |

Each new figure is from one run, with three bridges on two or three cores of a busy machine. The tester had four cores. The first row's old figure is for posts of 400 bytes, and its new one for 1 KB.
The new stop was by SIGINT, and the old by SIGTERM, which also drains. [Forces](forced-copies.md) have their own entry, and `BenchmarkAged` repeats all of this on one store.

No key changed, so there is no migration to get wrong. An old store's small tables are merged in the background by ordinary compactions.

## Transfers

Each page looked for its period by stepping back from the channel's newest, so a refill took time in the square of the age. Each channel's few messages of a period were also a read, a packet, an answer and a batch of their own.

| change | `BenchmarkAged`'s year, in MB/s |
| --- | --- |
| None | 7.6 |
| A course that merges the channels in the order of their keys, and carries each one's hash along; parcels of many runs, each staged in one batch | 45 |
| Quiet periods share tables, so the receiver makes no file for each | 76 |

| further change | 489 MB between real bridges, two runs in turn |
| --- | --- |
| None | 6.7 and 6.8 s |
| Reading, sending, hashing, staging and syncing overlap | 5.5 and 6.4 s |
| Each batch is sorted before it enters the memtable | 5.1 and 5.7 s |

Beside 100 posts a second, the slowest ack during a refill of 3.3 GB took 36 ms, against 22 ms before it. The audit takes the same course, and went from 11 to 180 MB/s.

**Why 150 MB/s is missed.** The first guess was that the two ends merely lacked cores. That was wrong: on an idle machine with 32, the year's store with posts of 1 KB gave 95, 112 and 115 MB/s, where a young shard gave 153 and 174.
That store has about one message for each channel and period, so each message costs the sender a seek, and the receiver four keys in the memtable. Before the last two changes, a profile gave those 6 and 7 µs, each on one goroutine, where hashing takes 1.5.
The receiver also writes each byte three times: to Pebble's log, in a flush and in a compaction. So a refill gets only a third of a slow disk.

Having Pebble ingest finished tables would remove most of that. It was not built, because ingested tables pass by the batons that reveal lost writes, and a recovery from damaged files cannot tell their age.

**Many transfers at once.** Each transfer keeps one piece under way however narrow the link. With full parcels, 128 transfers would queue 32 MB. So the transfers of one bridge divide 256 KiB among them, down to 16 KiB each.
Taking turns would bound the queue more tightly, but one frozen receiver would then hold up all the others. The bound is for each sender, and many senders can still add up at one receiver.

## Files

Tables ended at every period, so that a purge rewrites little. Pebble asks where a table must end knowing only its first key, so the answer has to come from the sizes of the tables that exist.

| option | |
| --- | --- |
| Longer periods | Needs a migration, and makes a busy shard's purges dearer. Not built. |
| A cut after each so many bytes, counted from the oldest | Every cut moves when retention takes the oldest. Not built. |
| The largest aligned block of 2^n periods within a size | Chosen. A block only splits as it grows. |

The size is a trade, since a deletion rewrites its table. At 256 KiB, the benchmark's year has 1,950 files for 7,522, and erasing 300 posts writes 71 MB for 16, in the same time. Above 2 GiB the size grows with the store.
Pebble never merges tables that do not overlap, and each flush leaves a quiet shard one. So a task writes the first and the last key of a scattered block again, which makes a table that overlaps them all.

## Retention

The sweep looked up and deleted each message and its send key. For a backlog, each channel now moves its last removed message to the end of the expired periods, by one search, and Pebble cuts those periods out without reading them.
A range deletion was not tried, since it frees nothing until compactions have carried it down. The send keys are sorted by hash, so one pass over them deletes those that name only expired messages. They hold no text, so that pass comes last, in turns of 10 s.
The benchmark's year went from 30 s to 0.6 s. A property test checks that the result is the same, key for key, as the sweep's.

## Erasing

The user had 3,500 posts, nearly each in a table of its own. The floor depends on what may be changed:

| unit that is written | bytes |
| --- | --- |
| A page of 4 KiB for each post | 14 MB, by arithmetic |
| A block of 32 KiB, which has one checksum | 115 MB, by arithmetic |
| A table, of 386 KB on average here | 1.2 GB by arithmetic, and 1.2 and 1.3 GB measured |

So erasing is at the floor for files that never change, and ten times above that for blocks. Blanking the text inside a live table was considered and not built. A journal would make it safe against power cuts. But Pebble's cache
can still hold the old block, offers no way to drop it, and a later compaction could write the text into a new table. Smaller tables would trade against the number of files.
In a busy shard, whose tables have up to 32 MiB, erasing a prolific user therefore still rewrites most of the store. Finding the posts also reads every message, which took 4 to 5 s here.

The time had another cause. A run with all the other changes still took over 150 s. A first purge began while the deletions were being saved, and the rest of them then waited out its rest of two minutes. That rest keeps retention from rewriting
the same tables again and again, so it now ends early when a shard's residue lies in over 64 periods. That gave the 49 s.

## Reads

A search by time began in the middle of a channel, and listed all periods since. It now closes in from the head, and an old page finds its period by bisection. The gain is small: the oldest pages of 312 channels took 20 to 32 ms for 60.
Finding their last two days still takes four times as long in the year's store as in the month's. That was not traced. One likely cause is that the search's first step goes back 64 messages, which is two weeks of a quiet channel there.
