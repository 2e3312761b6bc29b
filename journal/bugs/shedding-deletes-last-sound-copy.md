# A bridge that is short of disk can delete the last sound copy of a message

**State:** open

**Found** by a model-run tester, on the real programs. It takes damage on all three disks. One bridge's manifest was damaged, and it had 100 MiB free. The same message had rotted, unnoticed, at both other holders.
The first bridge [deleted its damaged folder's tables of records](disks-damaged-folder-blocks-own-refill.md) to make room for a refill, and a force then gave up 4 of 400 acknowledged posts, in 3 of 3 runs. With ample disk the force lost none.

**Cause.** A holder vouches for a channel by reading only its last record (`Shard.Lacks`). That record's hash shows that the holder once had the earlier ones, and not that it can still read them.

**No fix was tried.** A holder could read the tables for which it vouches first.

**Test.** `TestAShortDiskKeepsARecordThatHasRottedAtBothOtherHolders` is expected to fail.
