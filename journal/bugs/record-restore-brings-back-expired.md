# A restore serves expired messages again, for as long as the backup was old

**State:** open

**Found** by a model-run tester who checked the clients' record against the promises. Under 40 s of retention, a message that had gone was served for 37 s more.

**Cause.** The cutoff comes back with the backup. Messages age by a monotonic clock, so that no wrong wall clock can delete one early, and the backup's age counts as an outage.

**Why it stays.** Only wall clocks know how old a backup is, and those of a restore's new hosts are the likeliest to be wrong. Trusting them could delete the last copy. Hiding by them without deleting would tell readers that messages have expired which have not. A safe fix needs a witness from outside, such as the lost cutoff or the operator's time in the force's map. That was not built.

**Test.** `test/known/run record-restore-brings-back-expired`, which is expected to fail.
