# With many channels, one restart takes all three bridges over their memory at once

**State:** partly fixed

**Found** by a model-run tester of channels, on the real programs. With 700,000 channels in one shard and `--memory 512MiB`, the comparison after a restart took all three bridges to between 787 and 876 MiB.

**Cause.** A comparison held every channel's mark several times, outside the budget.

**Fix.** Both sides go through the marks in the order of their names, 256 at a time. Each page says what it is as of. The same run then peaked at 321 MiB.

The sender of a refill held all the receiver's marks, a copy of them, and all that changed. It now pairs both ends' channels in the order of their names, a group at a time: 32,768 with `--memory 512MiB`. The rest wait in a scratch file without a name, and the marks that change leave in pages. The wire is the same. This part has not been measured on the real programs.

**Cost.** A seat still holds all the marks of an earlier release's answer, which says that only at its end. A refill of many channels writes about 100 bytes for each in every pass, also in each round of a following backup. With under 256 MiB free, [it holds them in memory](aged-full-disk-stops-backup-and-refill.md). Each further group makes the receiver write to every period again.

**Open.** The receiver of a refill holds all the marks that change, and a seat that mends a table holds all of both sides'. One batch moves all the heads, because a log that was replayed onto some moved heads would save posts twice. Paging that needs a new stored step, which backups and recovery would have to finish. It has not been tried.
A group is bounded for each transfer, and not for the bridge. A refill and an audit also still list their stretches, at 40 bytes for each channel and period.

**Tests.** `TestAComparisonInPagesFindsAMissingChannelOnEitherSide`. `TestARefillsSenderHoldsOnlyAGroupOfMarks`, `TestARefillInGroupsSendsEachRecordOnce` and `TestARefillRefusesMarksThatItCannotPair` cover the sender. `TestARefillsReceiverHoldsOnlyAPageOfMarks` is expected to fail.
