# Losing only what the damage touched

## The problem

When a force's survivor was the only copy, [one bad block](bugs/late-force-bad-block-takes-whole-shard.md) cost all of its channel's earlier messages, because a channel could have no gap.
Damage in a table of logs or heads, or in the manifest, cost the whole shard. Two tests showed both.

## A gap in a chain

| option | verdict |
| --- | --- |
| Ranges of missing seqs beside the chain, and a new event | Every span, page, refill and client would need a rule for them. The first record after a gap could not be verified either, since the hash before it is lost. |
| A placeholder that states the hash after it | The later hashes would stay. But a relay could put one behind any messages that it had made up, and the seal would still fit. |
| **A placeholder that is hashed like any record, with the later hashes computed again** | Chosen. Nothing that verifies, relays or refills has changed. |

That rewrites the rest of each damaged channel once, which needs as much free disk. It is done only when an epoch begins, when every other seat takes its copy afresh anyway. The new tables and heads go in together, so a crash leaves the old chain or the new one.
A TypeScript device stores its place's hash, and now drops it when the home has confirmed that place in a later epoch.

Readers get a message that is marked as lost, and not an event. An event would have needed a form in history, streams, tails and exports, and a program that did not know it would have missed the gap in silence.
The message is marked as deleted too, so such a program shows a placeholder and not an empty post.

A placeholder needs an ID. The index of send keys has the true IDs, but does not say their channels. So it gets the latest free stamp before the next sound record, which every reader that goes forward in time will meet.
The stamp must be free in the whole shard, since a tail's cursor is a stamp.

## A database that does not open

| option | verdict |
| --- | --- |
| Cut the damaged table out in place | It does nothing for a manifest or a write-ahead log, and it can leave old heads beside new records. |
| A command that turns a `damaged-N` into a backup | The copy can differ from what the shard had, and a restored backup joins its old epoch as if it did not. |
| **The force recovers it** | Chosen. It happens only in a new epoch, when no seat has anything better, and with `--empty`. |

Every write in Pebble's files has a number, so the newest sound value of each key can be found with no manifest. The heads and the index of send keys are made again from the records.

One guess was wrong: that setting a database aside keeps all of it. After damage in the manifest, Pebble opens the database as of the last sound record and deletes the later tables as obsolete. The store now puts those removals off until its own checks have passed.
The new test then showed that damage in the manifest's last record passed those checks, so they now also read the tables that Pebble wanted to remove.

A throwaway test zeroed one or two sectors of a random file in each of 240 small stores, with three messages to a block. No message came back altered, and 239 lost at most three for each sector.
The other lost four, from the end of its newest write-ahead log, where damage looks like a power cut.

## A table that nobody can mend yet

It [stopped all compactions](bugs/store-unmended-table-stops-compactions.md). Checking each read against a list of missing ranges would have needed a check wherever an iterator is used, and one that was forgotten would pass a hole for the end of a channel.
So each missing record gets a value of one byte, which nothing can decode. Nothing says which send keys a table had, so all of that shard's fail until the table is mended.

None of this was timed on a large store.

## What other damage costs

A lost record has the latest time that the message can have had. So a query by time can return it although the message
lay just outside the range. The channel's later hashes are computed again, which takes as much free disk as those
messages do.

If the survivor's whole database was set aside and no seat holds anything, the force first recovers the shard from the
survivor's `damaged-N` folder. Up to the time that this copy had reached, the other folders and seats supply what it lacks, even whole
channels. Later posts are stranded. That needs free disk of twice the shard's size. Damage that no other source makes up
for can cost more than single messages:

| what was in the damaged part | result |
| --- | --- |
| Log entries that had not been applied | Their posts and deletions are lost, like any that a survivor lacks. |
| The last writes of the newest write-ahead log | That looks like a power cut in mid-write, so the copy ends before them. |
| A channel's head, and its last messages too | The channel ends earlier, and a reader that had more gets a `reset`. |
| A channel's head, and its first messages too | Under retention, readers can be told that those have expired. |
| A table's index, and one of its blocks too | The rest of that table is lost. |
