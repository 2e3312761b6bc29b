# Under retention, a slow copy of a shard erased every value of state older than the retention

**State:** partly fixed

**Found by** model-run testers, with `network replace` and new disks, and with a following backup whose link was reset twice.

**How it showed.** A copy that took over 10 s came out without old topics and read markers. Reads through that seat were empty,
`network check` passed, and after three such copies no disk had the values. A backup lost them without a word.

**Cause.** A copy that lags hears of the cutoff ahead of its log, and then drops the text of each record before it as that arrives.
That one place compared the record's stamp with the bare cutoff, and did not ask whether the cutoff reaches the record's log.

**Fix.** It asks `expiry.Cutoff.In`, as all other callers do. That also gives it the cutoffs of single prefixes, whose expired text it had
kept. Copies that are harmed already are [found and mended](../missing-values.md).

**Cost.** One more read for each page that is copied.

**Test.** `TestACopyThatHearsOfTheCutoffKeepsTheValuesFromBeforeIt`.
For the mending: `TestAHarmedCopyBorrowsItsValuesAndReportsTheRestAsLost`, `TestNoValueCountsAsLostInASoundCopy`, `TestHarmedSeatsMendEachOthersValues`,
`TestAValueThatSomeSeatsHaveWronglyTrimmedIsSavedAgain` and `TestAValueThatNoSeatHasIsLostUntilItIsWrittenAgain`.
[What the mending cannot do](../missing-values.md#what-it-cannot-do) is left, and has tests that are expected to fail: `TestAValueThatEveryCopyHasErasedAndTrimmedIsReportedAsLost`,
`TestARestoredCopyKeepsAValueThatItsSenderHasWronglyTrimmed` and `TestAFollowerThatReadFromAHarmedCopyHearsOfABorrowedValue`.
