# With many channels, one restart takes all three bridges over their memory at once

**State:** fixed for comparisons, and open for refills

**Found** by a model-run tester of channels, on the real programs. With 700,000 channels in one shard and `--memory 512MiB`, the comparison after a restart took all three bridges to between 787 and 876 MiB.

**Cause.** A comparison held every channel's mark several times, outside the budget.

**Fix.** Both sides go through the marks in the order of their names, 256 at a time. Each page says what it is as of. The same run then peaked at 321 MiB.

**Cost.** A seat still holds all the marks of an earlier release's answer, which says that only at its end.

**Open.** A leader that refills a seat holds all of that seat's marks, and the seat holds all that change, as does one that mends a table. No fix has been tried. One batch moves all the heads, so paging that needs a new stored step.

**Tests.** `TestAComparisonInPagesFindsAMissingChannelOnEitherSide`. `TestARefillHoldsOnlyAPageOfMarks` is expected to fail.
