# The tail merges channels, and stores no index

**Problem.** Notifications, search and export need every message of every channel, with one small cursor for each shard. The store
sorts records by period, channel and seq, and Raft's log is cut after minutes. Folders of format 1 had to work too.

**Options.** Only the last was built, so the first three have reasons and no numbers.

| option | why not |
| --- | --- |
| An index by stamp | One more key for every post on all three seats, a migration, and more for retention, snapshots and mending to keep right. A catch-up would still seek once for each message. |
| The store's own order, within a window of time | It is the fastest read and needs no state. But a cursor then holds a channel's name for each shard, and every event of a stream carries them all: kilobytes at 64 shards. |
| List the channels that have moved, and read each as history | The cursor is one for each channel, or else is exact only between rounds. |
| Merge the channels by stamp at the seat | Chosen. A place is a stamp and an epoch, about 6 bytes a shard. |

A merge has state: a heap of channels, with some records of each. It is only a cache, keyed by the stamp at which it stands, and any
seat can build it from the channels' heads. A live tail would look through all channels five times a second, so a shard keeps the IDs
of its last 16,384 messages in memory.

The peer asks, and the seat does not push. That costs about 100 ms on average, and needs no credit, no state in the bridge between, and
no rule for failover: the next request goes to whichever seat answers.

**Numbers.** `BenchmarkTail` in `test/e2e`: 4 bridges, 4 shards, 3,000 posts of 1 KB a second over 40,000 channels, on 32 cores that
other work shared. One run. Times are from a message's stamp, in ms.

| phase | a subscriber, p50 / p99 | the live tail, p50 / p99 / max |
| --- | --- | --- |
| No tail | 12 / 35 | |
| A live tail | 14 / 42 | 109 / 210 / 227 |
| A catch-up too, at 220,000 a second for 0.7 s | 13 / 36 | 107 / 207 / 222 |
| The tail's bridge killed | 13 / 64 | 108 / 211 / 287 |

With no posts meanwhile, a catch-up made 253,000 a second through the package, 193,000 over HTTP and 211,000 as an export. An earlier run, at a
machine load of 100 and before the change of read-ahead below, made 29,000 beside the posts and 55,000 to 87,000 without. All of it fits
in the page cache: a store larger than memory has not been timed.

At the seat a message costs 11 to 14 µs (`BenchmarkTail` in `store`), of which hashing is 1. The rest is Pebble's seeks, three for each
read of a channel. Reading ahead by what a channel has left, and from its first read on, took it from 14.4 to 11.5 µs.

**What is missed.** One large channel exports at 113,000 a second, where `history` makes 543,000 (`BenchmarkExport`). A shard's pages go one
at a time, since each request names where the last ended, while history's are pipelined. Shards do run side by side. `GOGC=1000` gave only 131,000. [Asking ahead](tail-ahead.md) later closed part of that gap.

**A wrong guess.** A survey first always answered with no messages, so that a slow one would survive its request. With more tails than
parked walks, each could then evict another's before it was used. Now only a survey of over a second does that.
