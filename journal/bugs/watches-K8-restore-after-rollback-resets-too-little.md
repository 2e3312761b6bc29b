# Restoring what an unnoticed rollback lost resets readers too little

**State:** open

**Found** by a model-run tester. Three hosts went back and lost posts 3 to 5. Others took those numbers, and the operator then forced the shard from copies with the first ones. A subscriber and a watch were reset to 5, and kept the wrong three. [K8](K8.md) had this only by reading.

**Cause.** A home takes each message of the cursor's epoch that is older than the cursor for shared.

**Tried, and not merged yet.** The other holders tell the survivor their gaps in its roll call, and the epoch's end records the one in which its copy ends. On real processes a reader then went back to the fork.
That needs a new store format, and a holder that still has the second history.

**Not tried yet.** A cursor could carry its home's last gaps, as it does its ends. A bare ID cannot tell the histories apart.

**Test.** `TestARestoreOfWhatARollbackLostResetsAReaderToTheFork` is expected to fail.
