# With many channels, one restart takes all three bridges over their memory at once

**State:** partly fixed

**Found** by a model-run tester of channels, on the real programs. With 700,000 channels in one shard and `--memory 512MiB`, the comparison after a restart took all three bridges to between 787 and 876 MiB.

**Cause.** A comparison held every channel's mark several times, outside the budget.

**Fix.** Both sides go through the marks in the order of their names, 256 at a time. Each page says what it is as of. The same run then peaked at 321 MiB.

The sender of a refill held all the receiver's marks, a copy of them, and all that changed. It now pairs both ends' channels in the order of their names, a group at a time: 32,768 with `--memory 512MiB`. The rest wait in a scratch file without a name, and the marks that change leave in pages. The wire is the same. This part has not been measured on the real programs.

The receiver held the marks that change five times over: as frames, as structs, encoded, decoded again, and in a batch that grew by doubling. A seat that mended a table held all of both sides'. Both now put
what arrives in a scratch file, and read it a page at a time. A following backup does the same. On the real programs, an empty bridge with `--memory 512MiB` was refilled with about 664,000 channels and peaked at 297 MiB (one run).
There is no figure from before to set beside that: the old receiver had not finished after 75 s, for a reason that was not traced.

**Cost.** A seat still holds all the marks of an earlier release's answer, which says that only at its end. A refill of many channels writes about 100 bytes for each in every pass, also in each round of a following backup. With under 256 MiB free, [it holds them in memory](aged-full-disk-stops-backup-and-refill.md). The receiver writes about as much once. Each further group makes the receiver write to every period again.

**Open.** One batch still moves all the heads, at about 110 bytes and the name for each, and Pebble copies it for its log. So some millions of channels in one shard still pass 512 MiB.
Two ways round that were weighed by reading, and not built:

- Several batches. A log that was replayed onto some moved heads would save posts twice, so this needs a new stored step, which backups and recovery would have to finish.
- An ingested table, which is atomic and takes no memory. But its keys carry no write's number in the file, so the recovery of a damaged folder would take older heads for the newer.

A group is bounded for each transfer, and not for the bridge. A refill and an audit also still list their stretches, at 40 bytes for each channel and period.

**Tests.** `TestAComparisonInPagesFindsAMissingChannelOnEitherSide`. `TestARefillsSenderHoldsOnlyAGroupOfMarks`, `TestARefillInGroupsSendsEachRecordOnce` and `TestARefillRefusesMarksThatItCannotPair` cover the sender. `TestAReceiverAndAMenderHoldNoListOfMarks`, `TestAMendingFindsTheOtherSeatBehindOnAnyPage` and `TestAGarbledListOfMarksMovesNoHead` cover the other end.
`TestARefillsReceiverHoldsOnlyAPageOfMarks` shows the one batch, and is expected to fail.
