# Deleted text outlasted its 5 minutes in data that a bridge had set aside, or whose seat it had lost

**State:** partly fixed

**Found** in the design.

**Cause.** A bridge never changed what it had set aside, since that can be the only good copy. Nor does any entry reach the data of a former seat, which stays for good after a force.

**First fix.** A bridge deletes a `damaged-N` folder once it is proved spare. The folder cannot say what it holds, so the proof covers every shard. One with a seat here needs three seats that are cleared and
current, and have the same heads. Any other needs what a former seat's data needs: a quorum's answer, and no move under way. What a force has lost may be in the folder alone, so a sound database keeps
`epochs.1` among its files, which says that it holds nothing from before the map's epochs. In a network that was ever forced, only a folder whose note fits the present map goes.
The witness was the first idea for that note. It moves on as the seat refills, and says nothing of a backup on a rebuilt host.

That left the text in every folder that had to stay. Deleting those after some days was suggested, and would have lost only copies.

**Second fix.** The bridge carries [the set of deletions](../deletions.md) and the shard's cutoff out in both kinds of data, and keeps the rest.

In a former seat's data it erases messages where they lie. Sweeping the expired ones would have freed their keys, and a repeat in the rest of the log would then have been saved anew if the seat came back.
Cutting the log would have lost the entries behind the deleted one. So a logged post can be erased too, and gives the same chain when it is applied.

A damaged database may not open, so the bridge reads each of its files by itself, and overwrites the text. It replaces each file and never writes into it, since backups share tables by hard links.

The first version searched all bytes for anything that looked like a record. It passed its tests, but after power cuts on real processes one deleted text of 86 stayed.
We blamed the pieces of text with which a write-ahead log ends: a write that was cut short, and the rest of an older log. A test showed that those did stay, so the bridge now [clears them](purge-costs-other-messages.md).
But four of six further runs still kept 3 to 15 texts. Their files showed the cause: the bytes of an entry's stamp can pass for the head of a record of 68 KB, and the search stepped over all that followed.
So the bridge now follows the structure of every sound block and batch. It searches only what is damaged, and there also wants a shard and an epoch that the network has. Six more runs then left none of 535 deleted texts, and lost no other.

**Cost.** The folder is read once after each start, at about 150 MB a second, so a folder of over 45 GB takes longer than the 5 minutes. Sectors that the disk cannot read for 2 minutes become zeros in a file that is rewritten.

**Behind a backup.** A purge waited for the whole of a backup, though it only must not empty a log that has yet to be copied. It now goes on once the backup has its files, and so beside the check of every table.
On the bridge's own file system those files are links. `TestAPurgeDoesNotWaitForABackupThatHasAllItsFiles` failed first.
Backups have since stopped using links, so the copying of every backup held the purge up. A backup now opens its tables within the checkpoint, and copies them afterwards from the open files (`store/latecopies.go`).
The purge then replaces and removes those tables as at any time, and their room is freed as the backup closes them. Restarting the backup was weighed, but under a retention purges are so frequent that a long one would never end.
`TestAPurgeGoesAheadOfABackupThatIsCopyingItsTables` failed first, with the text in two tables. Past 16,384 tables, the rest are copied as before.

**In a seat that cannot catch up.** A deletion reached a seat only through its log or at the end of its refill, which can take hours, and never while its disk was too full for entries. Its set and the other seats' cutoff reach it within seconds.
So a seat that has lagged for 10 s now erases those messages where they lie, with the code of a former seat, whose data can already be given back. It stays out of a force, and a restored backup expires nothing before its refill has begun.
Three things differ from a former seat. Its log is being written, so a lock keeps the purge from putting back an entry that has just been replaced. Its place in the set is not stored, since the log can still bring a post that a passed tombstone covers.
And a page of the refill can arrive behind its tombstone, so each page is checked against the set's index of stamps, with one iterator. A lookup by name for each record would have been simpler, and opens an iterator each time. We did not measure either.
`TestDeletedAndExpiredTextLeavesASeatThatCannotCatchUp` failed first in all three of its cases. [A spare's damaged table](spare-keeps-deleted-text.md) is mended too.

**On a full disk.** A bridge stops its own growth long before its disk is full, and a refill leaves 256 MiB. But a purge of idle data, and the merges that bring it deletions, also kept out of that reserve, though a purge frees what it writes.
They now go on down to 32 MiB beside the file that they write, or 64 MiB for the database. `TestAFolderIsPurgedOnADiskWhoseReserveIsNearlyGone` has 40 MiB, and the seat that cannot catch up now has 100 MiB in place of 400.

**A large folder.** Two thirds of its reading is look-ups in the sets, so its files are now read side by side, on half the cores and at most 8. A folder of 100 MB took 68 MB a second with one reader (63 to 91), and 105 with three (95 to 113), on a shared machine. It has only a few tables, so a large one should gain more. That was not measured.

**The limits.** No fix can reach a disk that is not running. Nor can a bridge tell that text is deleted if damage has taken the ID, user or send key that lay with it:
those bytes are the same as those of a message that was not deleted, and may be its only copy.

**Tests.** `TestDeletedTextLeavesTheDataThatABridgeHasSetAside`, `TestDeletedAndExpiredTextLeavesDamagedDataThatStays`, `TestDeletedTextLeavesAFormerSeatThatCanStillBeForcedFrom` and `TestAPurgedFolderOpensWithAllElseThatItHad`.
`TestPiecesOfTextLeaveTheEndsOfFiles` and `TestNoOtherBytesPassForAMessage` failed first. `internal/home/group/aside_test.go` has the cases in which a folder must stay.

**A second reader,** a model, agrees for a disk that is not running, and for text whose ID, user or key is destroyed: the same bytes must go in one history and stay in the other.
It held that the other three were delays which a design could shorten: a backup to another disk, a disk without room, and a folder of over 45 GB. The first has gone, and the others are shorter. We argued that what is left of them is a limit too:

- Text in compressed blocks with checksums can only be removed by writing those again, and a copy that may be the only one must not be overwritten in place. So a purge needs some room. A file that holds room back would not secure that: whatever has filled the disk takes the room as it is freed.
- Nothing in a damaged folder can be trusted to say where a text lies, so all of it must be read, and for any speed there is a folder too large.

A key for each message would end both, since a deletion would then destroy only the key. That is a new format of the whole store. In both cases the text is not served, and it goes once the purge can finish.

The reader has since checked that argument. It still agrees for stopped disks and destroyed IDs, but calls these two delays trade-offs and not limits: a key for each message would end both, and a preallocated file could secure room. Neither has been built, so the entry is only partly fixed.
`TestAFolderIsPurgedOnADiskThatSomethingElseHasFilled` is expected to fail.

**Three more designs for a full disk** were weighed by reading, and none was built.

| design | what stands in the way |
| --- | --- |
| Overwriting blocks of a `damaged-N` file in place, behind a small redo file | Older backups share those files by links. And the running database on that disk has the same text, which only Pebble can rewrite. |
| A file of about 100 MiB that a purge deletes to get room | It helps if what filled the disk has stopped, and is the one to try next. Every data folder grows by that much, and a filler that goes on takes the room. |
| Writing each new table into a preallocated file | Pebble's log and manifest need new blocks too, and a file system that copies on write reserves nothing. |
