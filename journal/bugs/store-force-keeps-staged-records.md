# A force could keep records that two cut snapshots had staged

**State:** fixed

A model-run tester of the store suspected it by reading. In a test, a survivor with 5 messages kept 14 records, under numbers that the new epoch gives to others.

**Cause.** A snapshot that begins again lowers the channel's staged mark, and the head can then pass that. The force looked only at channels with a mark.

**Fix.** It looks past every head for what is stored. That costs a seek or two for each channel.

**Test.** `TestANewEpochKeepsNothingOfTwoSnapshotsThatWereCut`.
