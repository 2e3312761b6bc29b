# An imported value that a copy had erased passed for cleared

**State:** partly fixed

**Found** by a model-run reader, and shown in a store whose value a test had erased. No run of real processes has shown it. Release 0.9.0, which erased live values, cannot hold an imported shard.

**Cause.** An import brings erased writes to hold their send keys, so the index took every erased imported write for one of those.

**Fix.** Those have no sender. One that has a sender now counts as [missing](../missing-values.md), and is borrowed or reported.

**What is left.** A value whose line has no `sender`, as from another chat system, looks like such a key once it is erased. Reporting both would fail the reads of sound channels. `TestKnownAnImportedValueWithoutASenderIsReportedAsLost` is expected to fail.

**Cost.** None. **Test.** `TestAnImportedValueThatACopyHasErasedIsReportedAsLostAndAnEndedKeyIsNot`, which failed first.
