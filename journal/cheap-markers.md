# Read markers share their work, and give way to posts

## The problem

On real hosts, read markers and typing raised a bridge's time for a delivery from 23 to 34 µs. In one run they took a frozen zone from 6 s to 60 s, and nobody had traced it. The target is 15% more time.

## The collapse

The rig shows it with 3,600 peers of `commonhall`, 0.15 of its posts, three regions, and 0.34 of a core for each bridge. A zone freezes from second 10 to 30. These were single runs on a busy machine.

| | without markers | with them |
| --- | --- | --- |
| Slowest delivery | 4.7 s | 52 s |
| Dials of a third seat | 31 | 20,931 |
| Attempts that expired on their way | 2 | 13,994 |

One surviving bridge's counters give the order of events:

| seconds | saved a second, nearly all markers | pushes a second | expired attempts a second |
| --- | --- | --- | --- |
| 10 to 15 | 75 | 364 | 0 |
| 15 to 20 | 85 | 106 | 247 |
| 20 to 25 | 40 | 18 | 310 |
| 25 to 30 | 0 | 0 | 160 |

1. The survivors went on saving every marker while their pushes starved. Signals were shed, but a write to state was treated as a post.
2. Answers then took over 0.3 s, so each peer with a marker repeated it through both of its bridges, again and again.
3. A peer with an unanswered send dials ahead of everybody, and leaves a congested bridge. The code's reason was that senders are few. With markers every peer becomes one within half a minute, so the bridges got thousands of urgent handshakes.

So a client now has a post's haste only while it has a post. And a congested bridge refuses a crowd's reads and writes of state before it checks their signatures.

The first refusals had a hint of 4 s. The slowest delivery was then 16 s, because refused reads piled up to 85 a second, and a refusal costs packets too. With a hint as long as the congestion has lasted, it was 6.3 s. Both runs were single, and between them the lab's peers began to heed the hint, and reads became cheaper.
The price is that about 3,000 of that run's 4,700 markers were refused.

Ten links a second always pass, and a link pays once a second however much it writes. So a lone backend on a busy machine is never refused.

## Where a marker's time went

A profile put a marker at about 1.8 ms over three bridges, with its share of reads. Its signature was only a twentieth of that.

| part | why it was dear | now |
| --- | --- | --- |
| The log | Each marker had an entry of its own, with three syncs and their packets. | It waits for the next post's entry, or for 0.15 s and a tick. |
| The index | Each marker is in another log, so each had a step of its own, with 22 lookups. | Up to 128 logs share a step, in the order of their names, every 4 s. An overwrite changes no count. |
| Reads | Each had a quorum check, three views of the store and a scan for each name. | They share a check every 0.1 s, and take one view and one scan. |
| The way to the leader | Each had a goroutine, a signature check, a turn at the lock and a write to a trunk, and woke the seat. | All that a bridge gets in 0.1 s share those. |

Only a device's first request after a second's pause waits, so a program that awaits each write in turn keeps its speed. The client says which write that is. A table of devices at the leader would have made earlier clients wait too, and they repeat a write that has had no answer for 0.3 s.

`BenchmarkMarkers` times one seat's store, with 8,000 users. In single runs an overwrite took 199 µs at first, 109 µs with shared steps of 64 logs, and 75 µs with the 1,024 that 4 s bring. Nearly half of what remained at 109 µs was searches of Pebble's memory table.

## Results

**The target of 15% is missed: markers and typing add 25%, where they added 62%.**

These are 20 calm seconds of `commonhall` with 15,625 peers, 2 shards and 3 bridges of two cores each, on an idle machine with 32 cores. The runs with and without went side by side, and the two builds took turns. The later build also has that day's other work, which lowered the first column. Every delivery and marker was right, and none was refused.

| build | a bridge's cores without | with | more |
| --- | --- | --- | --- |
| d2c24719 | 0.669, 0.634, 0.703 | 1.084, 1.029, 1.099 | 62, 62, 56% |
| 9ca84c65 | 0.608, 0.614, 0.598 | 0.785, 0.768, 0.742 | **29, 25, 24%** |

A marker's acknowledgment now takes 82 to 86 ms at the median, and took 14 to 22. A post's takes 26 to 27 ms, and took 17 to 27.

Beside each of those runs, the rig froze a zone as above, with 0.27 of a core for each bridge. The later build's slowest delivery took 4.7, 4.8 and 3.7 s. All three runs still failed, with 19, 133 and 6 late deliveries to returning peers, and 33, 80 and 3 slow returns. The earlier build's runs had not ended after 100 s, and were stopped.

On real hosts, one run of `commonhall` at an eighth of the million left 141,724 of about 587,000 markers unsaved, over all its faults. Its bridges' hosts were 67% busy in calm. Shedding does not depend on how long posts wait, so it may refuse more than it needs to. That has not been examined.

### The profile beside the floor

This is what markers and typing add, in µs over all three bridges for each marker. It is the median of the three runs' profiles. A marker comes with 0.44 reads and 30 signals heard. The floors are estimates.

| part | before | after | floor |
| --- | --- | --- | --- |
| Indexing | 430 | 50 | 20 |
| The seat's loop | 335 | 75 | 15 |
| Applying | 250 | 90 | 30 |
| Syncing the log | 220 | 30 | 5 |
| Reads, at the seat and the peer's bridge | 195 | 130 | 20 |
| Writes to links | 155 | 110 | 35 |
| Reads from links | 75 | 35 | 20 |
| Choosing each listener's signals | 75 | 65 | 10 |
| Flushes and compactions | 115 | 85 | 10 |
| Signatures | 55 | 25 | 20 |
| Collection | 165 | 85 | 0 |
| All, by the bridges' own time | 2,330 | 900 | 185 |

The target allows 530. No large part is left. The next steps are to give the index its writes from memory, to encode a channel's signals once for all listeners, and to halve the 660 writes a second that begin with signals.

The changes have not each been measured by themselves on an idle machine.

## Not built

| option | why not |
| --- | --- |
| Merge a client's writes to one entry | With one marker in 30 s there is nothing to merge. And the merged write would be acknowledged with no record of its key, so its repeat from another device would overwrite the newer value. |
| A keyed hash in place of a phone's signature | It saves 20 to 40 µs, and needs a secret that a proxy which ends TLS must not learn. |
| Fewer prompt writes for signals | Typing added 1 to 3% in single runs, and a fifth more writes to peers. Those writes already stop when a bridge has no room. |

## What an overwrite leaves

It leaves 255 bytes on each seat for 35 days, by `BenchmarkMarkers`. The earlier 650 included a tombstone, which [state no longer has](state-on-main.md). **This work did not reduce it.** At a million peers that is 200 GB a seat, and [the purge suffers first](bugs/state-purge-rewrites-old-writes.md).

About 185 bytes are the erased record, which the chain needs, and the rest are its send key and its [print](state-prints.md). Callers choose their keys, so a promise about repeats for 30 days needs about 30 bytes for each write: a hash of the key, a time and the print.
The way there is to trim ended records within hours, and have the leader log their keys packed in one record, so that every copy still gets them. That needs a horizon for each log in trimming, sifting and forces. It copies current values forward far more often, and it resets a follower whose cursor is hours old. It was too large a change to make safe in this release.
