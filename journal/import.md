# Importing a history

**The problem.** Posting an export again dated everything today, changed numbers, and lost state. A model-run tester reached 5,800 posts a second that way. So no community could bring its history, and no network could move to more shards.

**The design.** The command gives every record its ID, and each shard's leader logs them in steps of 256 KiB. So saving, failover, refills, backups and purges are the code that posts use.
A step names the file's hash and the count of records before it, and does nothing anywhere else. That is all that a kill needs, since the IDs follow from the file and the number of shards.

| option | why not |
| --- | --- |
| Build tables offline, and force each shard from them | It would spare Pebble's memory table, which is a quarter of a bridge's time. But a force begins an epoch, which is in every ID, so none could be kept. The tables would also have to reach the survivors. |
| Set the shard's time back, and load in the order of the stamps | Other bridges remember a shard's time, and would take that for a rollback. It also needs the file sorted. |
| Records in a field of their own in the log | The purges of former seats and damaged folders look for text only in sends. |
| A sorted copy on disk in place of a second reading | It leaves users' text in a temporary file. The plan keeps 32 bytes for each message in memory instead. |

None of these was built.

**What an import breaks.** Everywhere else, a message is later than every entry before its own. Four things relied on that.

- Seats compare their heads as of a stamp. Across a step they would have differed, and quarantined each other. They now refuse a stamp from before the last step.
- An ID in a gap counts as lost, and a new shard's first gap covers all the past. A step replaces the gaps by one in 1970, whose end also gives earlier tails their `reset`.
- A sweep takes a past period for finished. It now waits while the shard is closed.
- A seat that lags erases logged posts whose attempts lapsed before the cutoff. Imported sends had no such time, so under a retention it would have erased them all. Reading for the next feature found that, minutes after the import had landed. They now carry their own time.

**Cursors.** The plan was that every earlier cursor gets a `reset`. But a cursor of a message whose ID is kept has the same bytes as a new one, and going on from it is right. So only those that name no imported message are reset, and all tails.
That was argued for cursors alone, and [IDs, wide streams and followers of state did go wrong](bugs/import-old-ids-repeat-or-skip.md). [A force in the middle of an import](bugs/import-and-force.md) had not been tried either.

**Speed.** The first run took 48 s for 500,000 posts of a year, in 4 shards on three cores. We had expected the JSON to be the limit. But a store ends a table at each period of 70 minutes, so each bridge wrote 25,982 files.
Imported periods now share tables, 256 at most, and the same run took 10.5 s and left 142 files. These are single runs on a busy machine. Mending and purging go by ranges of keys, so nothing else changed.
A seat that is refilled later [shares tables too](bugs/aged-many-shards-start-slowly.md), if the history is thin.

With a dense history, a profile of a bridge had 44% in applying, over half of that in Pebble's memory table, and 29% in flushes and compactions. The command took about as much time as one bridge.

**Against the target** of 100,000 posts a second on 8 cores, six runs of a million posts at 4d89cd4b reached 94, 110, 108, 86, 99 and 103 thousand with 4 shards.
With 128 shards they reached 72, 80, 69, 63, 74 and 70 thousand. So it is met in half of the first runs, and in none of the others. On three busy cores, a million posts of a week took 27 to 28 s in two runs, or 36,000 a second.
That was about 78 µs of processor time a post for the command and three bridges together, and the year's 500,000 took about 59 µs. `BenchmarkImport` times the whole command.
