# Healing never takes a bridge whose copy from before a force ends in an entry without records

**State:** fixed

**Found** by CI, where `TestHealingOverwritesACopyFromBeforeAForceOnlyIfTheForceLostNothingOfIt/lossless` failed once. It did not repeat on busy cores.

**Cause.** The log of that run says that the copy was kept without asking the holders, which happens when it has entries that it has not applied. The test had saved nothing more.
The entry was probably the feature level, which a leader logs as soon as all three seats are cleared. In that run the third had been cleared only a tenth of a second before all stopped.

**Fix.** Such entries count only if they hold a record (`HasMoreThanHeads` in `store/vouch.go`). A spare still counts, and a copy of an earlier epoch is still never deleted by itself.

**Cost.** The check looks at what those entries hold. That was not measured.

**Test.** `TestEntriesWithoutRecordsLeaveNothingBeyondACopysHeads`. The test that failed is unchanged.
