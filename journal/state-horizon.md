# State logs forget old writes without retention

> **Partly replaced.** [State was redone](state-on-main.md), so what this says of the values' tombstones, and its figures for disk, no longer hold.

## The problem

Each overwrite of a value left about 650 bytes on every seat: a stub, a send key and a tombstone. Only retention trimmed those, and there is none by default. Read markers are overwritten all day, so the store grew with nothing to show for it.

## The options

Only the last was built. The others were weighed on paper.

| option | why not |
| --- | --- |
| Drop the stubs, and keep a short hash of each key for ever | It would keep the promise about repeats whole, and cost about a twentieth. But it still grows with the writes, and it needs its own transfer, comparison and recovery. |
| A horizon that is group time less 30 days | It stores nothing. But wrong clocks that leap ahead would free every key at once, and a repeat that is under way would overwrite a newer value. |
| Retention's own clock, always on | It is safe against leaps. But it adds four fields to every log entry, and changes what happens when retention is turned on. |
| **Count time in ages of five days** | The applied state has the starts of the last eight, and one entry ends at most one age. So a key lasts 35 days, and 30 through any one leap. |

Every seat must agree on which keys are still known, so the horizon needs feature level 2. The stored ages make format 9.

## Which values are copied forward

A log is trimmed only up to its oldest current value, and under retention the leader saves each such value again. The first plan was to do just that. But without retention a reaction lasts for good, so after three years the leader would copy some 30 old reactions for each new one.
So the index now counts each log's entries, and values move only once half of the log has ended. The leader paces those copies, and charges them to no user's rate.

A copy used to get a random send key. If the entry was then cleared, its tombstone named only the copy, and yesterday's backup would bring the first record back. A copy now keeps the key and the salt.

The old pass read every record before the horizon, every ten minutes. That would now be every reaction ever made, so it goes log by log and stops at the first value that stays. It finds records through the list of each log's periods. Its first version left some behind after a snapshot, since a period left that list with its last record and not with all of them. The seeded test showed that.

## What it costs

- A repeat is safe for 30 days, and no longer for ever. The TypeScript outbox is the only part that repeats by itself after so long, so it gives a write up after 29 days.
- A backup that is over 30 days old can bring a cleared value back.
- Room follows the entries plus 35 days of writes. A run of minutes therefore shows no gain.

## Figures

In a test on virtual time, one entry is overwritten ten times a day. Two seats held 425,158 bytes of keys and values on day 50, and 425,160 on day 200.

Memory was measured with 300 peers that overwrite markers flat out, on three bridges and three busy cores. Each row is one run.

| caches | writes | the bridges' resident memory at the end |
| --- | --- | --- |
| The default, which gives the store 384 MiB | 285,000 | 362 to 405 MiB, and rising by about 20 MiB a minute at most |
| Those of the least budget, with no limit on the collector | 178,000 | 142 to 198 MiB, and still rising |

The guess was that small caches would show a plateau, and in 150 s they did not. In a third run with those caches, two bridges' live Go heaps were 22 and 26 MB after 116,000 writes. So most of that memory is not live Go objects.

One longer run showed where it levels off. Four peers overwrote 800 entries flat out for 16 minutes, on two cores that the three bridges shared with them and with other work. The table has resident MiB.

| writes | limit of 256 MiB (the leader) | limit of 512 MiB | default of 4 GiB |
| --- | --- | --- | --- |
| 73,000 | 127 | 135 | 214 |
| 292,000 | 191 | 220 | 334 |
| 459,000 | 220 | 237 | 432 |
| 624,000 | 256 | 268 | 519 |
| 714,000 | 222 | 251 | 520 |
| 796,000 | 235 | 254 | 541 |

The follower with the small caches stayed between 220 and 268 MiB over the last 400,000 writes. So nothing leaks outside the Go heap: what grows there is the store's cache, and the default one takes over 600,000 writes to fill. The leader's highest sample was 257 MiB, just over its limit.

The leader's Go heap grew by about 25 MB in the first 550,000 writes and then stayed. A profile of 234,000 writes in another run did not show why. Most of that heap was the shards' recent logs, which rose and fell. The guess is the leader's list of the writes that its index has yet to take.
