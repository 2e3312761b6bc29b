# The save path: fewer entries, sorted lookups, and what is left

> **Not in.** Gathering belongs to [the unreleased work](unreleased-work.md), and is not in the product yet.

## The problem

The targets are 400 µs of processor time for a post on three bridges at 3,000 posts a second, an ack's p99 of 10 ms, and twice JetStream's highest rate.
The floor for the first is 45 µs, by arithmetic. **All three are missed.** This entry says what was gained, and where the rest goes.

The figures come from the baselines' `ack` and `save` workloads: four shards, three bridges on one disk, 40,000 channels, and posts of 1 KB. One machine had four cores for everything,
beside other work that moved its figures by up to a fifth between runs. The other had 32 idle cores, and gave one run of each setting.

At 3,000 a second nearly every post had a log entry of its own. An entry costs three syncs, three writes of the witness, six writes between bridges, and the wake-ups for all those.
Flat out, where entries are large, the same post cost a sixth as much. So the entry was the thing to cut.

## Gathering sends

While sends overlap, the leader takes them only at intervals.

| interval | 32 cores: µs a post | write calls a post | p50; p99, ms | 4 cores: µs a post | p99, ms |
| --- | --- | --- | --- | --- | --- |
| None | 1,595 | 4.71 | 3.7; 10.1 | 874, 875 | 21, 68 |
| 2 ms | 1,387 | 3.66 | 4.3; 11.2 | 782, 802 | 16, 17 |
| **4 ms** | 1,028 | 2.34 | 5.6; 12.3 | 566, 588 | 12, 15 |
| 8 ms | 751 | 1.45 | 8.2; 14.3 | | |

JetStream took 860 µs with one stream and 1,373 with four on the 32 cores, with a p99 of 14 to 27 ms. Many idle cores make both systems dearer, since each wake-up then rouses a core.

This is a trade, and `gatherTime` in `home/group/cadence.go` is all that differs between the rows. Four milliseconds halve the writes, which are what real hosts run short of, and cost 2 ms of a club's 30.
The p99 gets worse by 2 ms on idle cores, and better on busy ones. In three later pairs of runs on the four cores, with all of this entry's changes, a post went from 882–952 to 666–694 µs, and the p99 from 26–60 to 14–23 ms.

More sends are also under way at any moment, so a change of leader makes more of them try again. `BenchmarkRefill`, which does not repeat them, counted 0 to 20 at one change of seats, against 1 to 3 without gathering.

A send that overlaps no other is not held, or a program that waits for each ack would be slowed to 250 posts a second. So **nothing is gained at low rates:** at 150 posts a second both versions
took 2,430–2,620 µs and 8.5 write calls a post, idle traffic included, with a median of 2 ms. An average shard of the million is in that case, and only its busy shards and its bursts gain.

Two parts were also measured by themselves, on the four cores, where the column above has neither:

| part | µs a post | write calls | p50, ms |
| --- | --- | --- | --- |
| Neither | 566, 588 | 2.23, 2.25 | 4.9, 5.2 |
| Word of a commit waits for the next entry | 571, 660 | 2.13, 2.15 | 5.3, 6.0 |
| And all shards' intervals begin together | 559, 599 | 2.30, 2.33 | 4.7, 4.8 |

Neither moved the processor time beyond the noise. The first stays because it takes up to two of an entry's six frames off the wire, and the second for its median.

## The cost of each post

Flat out, a fifth of the time went to looking send keys and heads up, and each post allocated 34 KB. Three runs of each in turn, on the four cores:

| change | saved a second | µs a post |
| --- | --- | --- |
| Before | 20,100–22,700 | 146–165 |
| Fewer copies: entries share their frame's bytes, and a batch and a record are each allocated once | 19,000–22,800 | 145–174 |
| And an entry's keys are looked up in their own order, with one iterator | 22,200–24,800 | 132–149 |

The copies' gain is lost in the noise here. Set against the client's own processor time in the same run, it is about 3%.
All changes together, with the cheaper [comparison](many-channels.md), took three runs from 18,000–19,300 to 20,800–23,100 a second.
On the 32 cores, 0.8.0 saved 47,200 a second, and the version with gathering and that comparison 57,900, beside JetStream's 56,000–59,000. A later run with all changes, by a smaller driver, saved 68,500. That is 1.2 times JetStream.
On four cores JetStream is twice as fast, at 59 µs a post.

## Wrong guesses, and what failed

- **Huge pages for Pebble's memory** (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1`) seemed to save 15% in two runs. Three more, in turn with the base, gave 657–743 µs against 666–694.
- **The collector and the number of threads are not what binds.** On 32 cores, `GOGC=800` gave 71,800 a second and `GOMAXPROCS=6` gave 65,900, against 68,500. At 3,000 a second, that `GOGC` saved 3% and four threads 10%.
- **The lowest level's Bloom filters** made no difference (150–166 µs against 143–158), and an old store's would not fit the cache. They stay unread.
- **A filter of recent send keys** was not built. A lookup in the memtable costs cache misses, and the key's insertion a moment later walks the same path, so it would only have taken those misses over.

## What is left

At 3,000 a second on four cores, with gathering, the memtable's skip list takes 23%, the write-ahead log and its syncs 16%, the links 14%, the scheduler 9% and allocation 6%.
Each seat inserts a record, a send key and a head for every post, at random places among 64 MB of payloads. Only a store that appends records to files of its own, and indexes them in bulk, would remove that.

Flat out on 32 cores, the rate hardly follows the processor time. The three bridges write 21.5 KB for each post, which is 1.5 GB a second to one disk, so the disk is the likely limit.
Each payload goes to the write-ahead log twice, as an entry and as a record, is flushed twice, and is then compacted. The floor is one copy on each bridge, or 3.6 KB.
Keeping 1 MB of the log in place of 8, so that most entries die before a flush, cut 19.6 KB to 14.7–17.0. It was not taken, because every short absence would then need a snapshot.
Twice JetStream's rate needs the same redesign: the log's files would have to be the records' home, which changes purges, mending and backups.
