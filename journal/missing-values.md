# A seat proves from its own index that it has every value, and borrows those that it lacks

## The problem

Release 0.9.0 [erased live values](bugs/copy-under-retention-erases-state.md) in slow copies, and [under unfinished erasures](bugs/erase-ends-values-that-it-has-not-logged.md).
A record has the same hash with its text and without, so the seats' chains agreed, and the index took an erased latest write for a cleared entry.
Nothing could notice, and such stores exist.

## The options

Only the last was built.

| option | why not |
| --- | --- |
| Compare a digest of each log's index | An index exists only as of its own last record, and drops the entries of expired messages in its own time. Busy logs would seldom be comparable. It also passes when all three seats are harmed alike, and helps no backup. |
| Put "has its text" into the chain | Seats erase replaced values at different times, and every released chain would change. |
| Refill any seat that may be harmed | It may be the last one with some other value. |
| **Check locally what the chain leaves open** | |

The entries follow from the chain, which seats do compare. A seat is free in only two things: which records it has erased, and how far it has trimmed.

**Erased records.** The index notes each entry whose latest write is erased. If the set has no clearing, deletion or erasure for it, and its message
is still there, the value is missing. That needs no other seat. Any bridge's copy can lend the text, since the erased record has its hash.
A force's survivor has no usable index, so it takes one more pass through its state logs before the other copies are replaced.
A holder that misses a value does not tell a sifting that it has that write. So an idle copy keeps it as stranded, from where it is lent, or `network recover` gives it back.
A model-run tester showed why: without that, a backup from before a force was sifted away when it was put in place to lend its values.

**Trims.** We first overlooked that 0.9.0 also trims such a record once it is 35 days old, which under a retention of 30 days is most of them.
That leaves nothing to find locally. So the leader compares how far each seat has trimmed, and whoever has a current value below another's mark gives it up to be
saved again. To lower the harmed seat's mark would have needed the chain's middle, its stretches and its send keys. A new record needs nothing new, and mends the backups too.

**What nobody has.** Reads that would leave it out fail, and so does `network check`. We did not add a "lost" mark to the answers, since a client of 0.9.0 would
ignore it and show the entry as absent. The entry's name is lost with its text, so such a read fails whatever its prefix is.
`shardline erase --lost-values` logs deletions for such values, once all three seats have said that they lack them.

## What it costs

- The index of an upgraded store is built afresh, as after a force. The check waits for that.
- The first write to an entry, and each erased record in a rebuild, takes one more lookup. So does each read.
- The leader sends each other seat one mark for each state log, whenever it compares heads.

## What it cannot do

- If all three seats have both erased and trimmed a value, no trace of it is left. Only a backup from before shows that it existed.
- A seat that catches up from a sender which has trimmed a value takes that trim over. So a backup that is restored on one seat mends erased values, and not trimmed ones.
- A follower that read from a harmed seat of 0.9.0 is not told of a value that is borrowed later. It has it after its next read.

Each has a test that is expected to fail: `TestAValueThatEveryCopyHasErasedAndTrimmedIsReportedAsLost`,
`TestARestoredCopyKeepsAValueThatItsSenderHasWronglyTrimmed` and `TestAFollowerThatReadFromAHarmedCopyHearsOfABorrowedValue`.
