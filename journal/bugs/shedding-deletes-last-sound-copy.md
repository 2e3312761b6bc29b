# A bridge that is short of disk can delete the last sound copy of a message

**State:** fixed

**Found** by a model-run tester, on the real programs. It takes damage on all three disks. One bridge's manifest was damaged, and it had 100 MiB free. The same message had rotted, unnoticed, at both other holders.
The first bridge [deleted its damaged folder's tables of records](disks-damaged-folder-blocks-own-refill.md) to make room for a refill, and a force then gave up 4 of 400 acknowledged posts, in 3 of 3 runs. With ample disk the force lost none.

**Cause.** A holder vouches for a channel by reading only its last record (`Shard.Lacks`). That record's hash shows that the holder once had the earlier ones, and not that it can still read them.

**Fix.** A table is shed, and a folder is deleted, only once it has been [sifted](../sifting.md): two holders have read each of its records from their own databases. A read error is no answer. A table that is damaged itself is no longer shed.

**Cost.** The holders read as much as the folder has, at about 60,000 posts of 1 KB a second. If both have lost a record, the short disk stays short until the operator forces the shard or adds room.
A holder may read a record from its block cache or its memory table, and so miss rot that came within that time.

**Test.** `TestAShortDiskKeepsARecordThatHasRottedAtBothOtherHolders` failed before the fix.
