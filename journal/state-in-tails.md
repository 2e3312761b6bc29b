# State in tails and exports, and one message by its ID

**The problem.** An edit is an entry of state, and tails and exports left state out. So a user could post something
harmless, edit it, and pass every moderator and search index. A user's export lacked their own edited words.

## A tail reads the state logs

A state log is a chain in the same shard, whose records have stamps from the same clock as messages. So the walk that
merges channels takes the logs as further strands, and the cursor, resets and failover need no change.

| option | why, or why not |
| --- | --- |
| **The state logs, in the same walk** | Chosen. No new write for any post or entry. |
| Keep each replaced value until the tails have had it | The bridges do not know who tails, and a replaced value must leave the disks. So changes merge, as for followers. |
| A second stream with a cursor of its own | An edit could then come before its message. |

The home filters by name, since read markers can outnumber posts tenfold. It skips at most 16,384 writes in an answer.

**A wrong guess.** The first version let a tail jump to the last message that retention had removed, as it does without
state. That skipped every value older than the retention, such as a topic. The jump now waits its turn among the writes.

## An export reads the index

An export through the tail can lose an entry that it owes. If a value is replaced before the walk reaches it, its
record has no text, and the new value lies beyond the export's goal.

| option | why, or why not |
| --- | --- |
| Move the goal whenever a value has been replaced | With read markers some value always has. An export into a slow pipe would never end. |
| **Page through the index, by entry** | Chosen. An entry keeps its key whatever is written, so it comes once. The cost follows the entries and not the writes. |

## One message

An ID holds its seq, so the query is for the one record at that seq, and the client compares IDs. Bounds by ID would cost
a search, and a wait for the bound's time to pass. Only in a shard that has been forced does the home look the ID up, to
follow a post that has moved.

## Times

`BenchmarkBackend` in `test/e2e`, run once, with four bridges and the client on the same three cores. It has 30,000 posts
in uneven channels, an edit of each and 90,000 read markers. These are medians.

| call | time |
| --- | --- |
| A tail from the start: of messages alone; with all state; without markers; that over HTTP | 0.19; 0.65; 0.71; 0.71 s |
| `export`; with `--state`, 58,474 entries; with `--user` | 0.39; 0.96; 0.34 s |
| One message: in Go; over HTTP; in TypeScript, timed apart | 1.7; 1.8; 4.1 ms |

A filter saves the link and the backend, but not the home, which still reads each write.
