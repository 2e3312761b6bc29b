# State is a second channel with a derived index

> **Partly replaced.** [State was redone](state-on-main.md), so what this says of the values' tombstones, and its figures for disk, no longer hold.

## The problem

A model-run app team built a chat on messages alone. Finding one message's edit cost 22 MB, counting 5,000 reactions cost 598 KB, retention erased the topic, and 250 reactions a second made 40 of 480 posts late.
All of these want the latest value under a key. The hard part is not the map. It is that the values must share every guarantee that posts have: refills, spares, backups, forces, comparing, mending and purges.

## Where the values live

Only the last of these was built. The others were weighed on paper.

| option | why not |
| --- | --- |
| Records in the channel's own log | Each takes a `seq` and goes to every subscriber. |
| A table of values in the store | It needs its own transfer, staging, comparison, recovery and purge. Old values would lie all over the table, so each purge would rewrite all of it. |
| A second log under the usual retention, with values copied forward in time | An outage, or a force's cutoff, would expire a value before its copy was made. |
| **A second log that retention passes by** | It costs a record for each write, and an index. |

The log is a channel whose name begins with a byte that is not UTF-8. Its records have one more bit set in their period, so they sort after all posts. That one bit keeps every sweep away from them, and means that purging a marker rewrites no table of posts.
Copying forward is still used, but only to let a seat trim the log. If it is late, the log is longer and nothing is lost.

## Why the index lags

The first idea was to update the index while applying an entry. But a seat can hold staged records from an unfinished snapshot, so anything that applying read from the index could differ between seats. It would also put random reads in front of posts' acks.
So applying never looks at the index. The leader alone enforces the bound on entries, before the log, from its index and its own recent writes. The price is that the bound is soft just after an election, and that a refilled seat must read its state logs before it answers.

## What the send key carries

The entry's name was at first to be only in the payload. That fails in two ways. A seat that has value 1, and is refilled with value 2 already erased, never learns that 1 was replaced. And a former seat that purges a logged write must still reach the same outcome, which depends on the message that the write is about.
So the key, which survives erasure, holds the message's ID and a hash of the name.

## Old values and forces

A deletion's tombstone has the message deleted again after a restore. Doing that for a replaced value would leave a restored topic empty. Having no tombstone would leave old values in former seats for ever. So a replaced value gets a tombstone that purges and never deletes again.
That had a fault, found by rereading the design and then shown by a test: such a tombstone outlasts the force that loses its write, so a later former seat erased the restored value, and would have differed from the others if it was given back. The tombstone now counts only for copies of its own epoch or earlier.

## Following

Pushing each write costs subscribers times writes. Putting counts into heartbeats would need a filter for each peer under the bridge's lock. A held request needs nothing of either, keeps no state across a failover, and slows down with its reader. It costs one more packet for each answer.

`BenchmarkPostsBesideReactions` has 600 subscribers on three bridges, all in one process on three cores. All follow the counts, and 15 posts a second are sent. Each row is one run.

| reactions a second | wait for each follower | answers a second to each | cores | post p50 | post p99 |
| --- | --- | --- | --- | --- | --- |
| 0 | | 0 | 0.31 | 179 ms | 430 ms |
| 250 | 2 ms | 2.4 | 1.13 | 183 ms | 434 ms |
| 250 | 8 ms, chosen | 0.7 | 0.83 | 191 ms | 431 ms |

The first guess of 2 ms was less than a tick, so it merged nothing. No run has had a town square's 150,000 followers, or real machines.

## Times

These are medians on loopback, on three cores. Go's bridges ran in its own process, and the others used `shardline up`.

| | Go | HTTP | TypeScript |
| --- | --- | --- | --- |
| A post, for comparison | | 3.0 ms | 2.8 ms |
| A small write; one of 4 KiB | 10,400 small ones a second | 2.4 ms; 3.0 ms | 2.6 ms; 2.5 ms |
| Counts for 50 messages | 0.8 ms with 200 reactions, 2.0 ms with 150,000 | 4.5 ms with 20,000 | 2.7 ms with 20,000 |
| All those reactions | 505 ms for 150,000 | 85 ms | 121 ms |
| 2,000 values of 4 KiB | | 116 ms | 81 ms |
| From a write to a lone follower | | | 268 ms, most of it the tick |

Beside 250 overwrites a second, each of which makes a tombstone and a purge, a post's ack had a p99 of 10.2 and 13.7 ms, against 10.7 and 8.8 ms without them. The slowest rose from about 15 to 33 ms.

Without any state, `BenchmarkSaveFlatOut` saved 20,700 to 30,800 posts a second before the feature (median 27,600) and 20,900 to 29,000 with it (26,400), in eleven runs each, taken in turn.
That spread hides any small cost. A profile puts the new code at 0.1% of the time.

## What overwrites leave behind

A model-run tester overwrote 500 read markers in 50 channels, with three bridge processes on three cores of a busy machine. Each figure is one run.

| writes so far | a seat's tables | its memory | a start | from a force to a post | to reads of all channels |
| --- | --- | --- | --- | --- | --- |
| 500 | none yet | 55 MB | 0.2 s | 0.4 s | 0.5 s |
| 50,500 | 27 MB | 182 MB | 0.5 s | 0.7 s | 0.8 s |
| 150,500 | 98 MB | 312 MB | 0.7 s | 1.7 s | 2.3 s |

Before [a fault was mended](bugs/state-force-deletes-replaced-values.md), those forces took 17 and 39 s. The memory includes the store's caches as they fill, and the runs were too short to show where it levels off.
Disk and a force's time grew with the writes, and not with the entries, until state logs got [a horizon of their own](state-horizon.md).

## Raising the feature level

The level's one log entry reshuffled the simulator's seeds. One then showed that a leader which has restarted underrates what is committed, and sent entries to a full disk that no commit needed. It now also looks at the other follower's log.

## Read markers and typing beside posts

The lab's `--markers 30s --typing` has each peer write a marker every 30 s, signal twice before each post, and listen in one channel. These runs had 1,000 peers, 70% of them phones, and four bridges, for 15 s on three cores of a busy machine. Each seed ran without the flags and then with them.

| seed | delivery p50 | p99 | slowest | ack p99 | cores a bridge |
| --- | --- | --- | --- | --- | --- |
| 21 | 27 → 40 ms | 434 → 434 ms | 1,039 → 632 ms | 164 → 250 ms | 0.23 → 0.27 |
| 22 | 11 → 16 ms | 401 → 418 ms | 461 → 460 ms | 29 → 111 ms | 0.27 → 0.33 |
| 23 | 9 → 34 ms | 401 → 434 ms | 458 → 969 ms | 25 → 164 ms | 0.24 → 0.32 |

So no post was late in calm, but the bridges used 19 to 34% more processor time and made about a quarter more writes.

`commonhall` with 1,500 peers, squeezed into 20 s, overloaded those cores either way. It had 6,798, 1,010 and 3,728 late deliveries without the flags, and 4,121, 11,754 and 6,955 with them. That hints at a cost in a crowd, and only real machines can settle it.
