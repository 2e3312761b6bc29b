# Deleted posts no longer wait for replaced markers

## The problem

Read markers leave a replaced value in nearly every period, and [a purge rewrites each such period whole](bugs/state-purge-rewrites-old-writes.md). A bridge finished one purge before it began the next, so deleted posts and cleared values waited for all of that.

## Options

| option | verdict |
| --- | --- |
| Purge posts first, and give state bounded turns | Chosen. It changes only the order, so it cannot harm stored data. It does not make replaced values cheaper. |
| A goroutine for each sort | Not built. Pebble queues manual compactions, so each step of a post's purge could wait behind a whole period. Each would also claim a quarter of the free disk, and drop the log by itself. |
| Rewrite only the tables that hold a value | Not built. A full period has about six, and ten values hit 84% of them, by arithmetic. A flush also puts a period's erased records into one table, which overlaps the others. |
| Have the leader save current values again, so that they stay in recent periods | Not built. Idle users' values would be copied for ever, or be old again when they return. Followers and tails would get each copy, and forces assume that only values behind the horizon have one. |
| Keep current values apart from the records | The real cure, and not built. It is a new format, and snapshots, spares, backups, mending and recovery must all join the two. |
| [Trim ended writes within hours](cheap-markers.md#what-an-overwrite-leaves) | Also a cure, and too large to make safe in the time. |
| Purge replaced values only when their period is trimmed | Rejected. It breaks the promise in small networks too, which keep it now. |

## The design

A purge takes the logs and all periods of posts. Then it spends up to 30 s on periods with withdrawn values, and up to 30 s on the others. If either queue has not reached its end, the bridge reads the notes of residue again and goes on without a rest. A queue resumes where it stopped, so a period that is always due starves no other. A long purge and its rest now take 3 minutes together, with a rest of at least 10 s.

A cleared entry's earlier values may still be waiting as replaced ones. So the store remembers which entries have such a value in which period, and a withdrawal moves those periods to its own queue. That lives in memory. On disk it would have outlasted a restart, but needed a new format. The notes of residue alone still say what is due, so forgetting can only delay a value.

Two first thoughts were dropped before they were built. With one turn for both queues, busy clearings would have left replaced values one period in each turn. And a queue sorted by age never ends under steady load, so a bridge with 40 s of work would never have rested.

## Results

`BenchmarkPurgeOfOldMarkers`, with three rounds each:

| periods | stored | rewritten in all, before and after | rewritten until the next deletion is looked for: before | after, with the shortest turn |
| --- | --- | --- | --- | --- |
| 8 | 74 MB | 55 MB | 55 MB | 15 MB |
| 64 | 564 MB | 434 MB | 434 MB | 68 MB |

The last figure looked as if a turn grew with the store. A trace showed one period of 5.8 MB in each turn. The rest was one ordinary compaction of the index and the send keys, of 187 MB, which fell into one of the three.

Three real bridges then got one shard with 80 periods of 25 MB, written through the store's `Apply`. Values of 4 KB stood in for the ended writes. Four peers wrote 267 markers a second, a tenth of which named an entry of a random old period, and five posts a second. Eight times, a post was deleted, an entry with an old and a new value was cleared, and an old value was replaced. A search of all the bridges' files timed each.

To stand for periods of 200 MB on a disk of about 40 MB/s, both builds had their compactions held to 5 MB/s by a patch. These are single runs on three shared cores. A `>` means that the text was still there when the run ended.

| seconds on the disks | before | after |
| --- | --- | --- |
| Deleted post | 112, 172, and six of >484 to >768 | 8 to 113 |
| Cleared entry, with its earlier value | 231, 242, 389, 429, and four of >484 to >814 | 13 to 133 |
| Replaced value | 177, 242, 389, 429, and four of >484 to >814 | 205, 234, 390, 459, 663, 681, >645, >831 |
| A post's acknowledgment, 99th percentile | 0.088 | 0.061 |

In the run before, each replaced value lay in the same period as the cleared one. That made no difference to the old build. But in the first run of the new build, it made replaced values seem to go within 152 s, because they rode along. The table has a second run, with other periods. That first run's posts took 22 to 119 s, and its cleared entries 36 to 152 s.

The new build without the patch removed all three sorts within 135 s.

**Not measured.** No store of the million's size was tried, which is 200 GB a seat. Pebble lets its own compactions go before a purge's, and those of so many send keys could hold a post's purge up. The bound of 3 minutes was not measured by itself. A following backup takes the same turns, but was not run under this load.

## The two gatherers

`admit` has `Gathering` for posts and `gathering` for patient writes, and they were not merged. The first holds requests before the desk has judged them, with a timer and a limit of bytes. The second holds judged writes in the desk's queue until a tick. One type would have changed when either is refused or sent.

## When a value is late

To remove a value, a bridge rewrites all the writes to state of its period. That is about 200 MB for 8,000 users who each
write a read marker every 30 s. So a value [can be late](bugs/state-purge-rewrites-old-writes.md) to go:

- A replaced one is late once the bridge needs over about 4 minutes for all such periods. At 50 MB/s, that is three days
  of those markers (calculated, not measured).
- A cleared one is late if clearings reach more periods at once than the bridge rewrites in a minute, as when a user with
  entries from many days is erased. After a bridge's start, those that were still to go wait with the replaced ones.
