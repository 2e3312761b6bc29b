# Reads that failed at a start made a bridge with a cut manifest delete sound tables

**State:** fixed

**Found** by a model-run tester. The channel had 0 of 30 posts afterwards.

**Cause.** An unreadable orphan passed for an empty one. The test showed that a failed listing of `db` had the same effect.

**Fix.** An orphan that cannot be read counts as damage, so the database is set aside whole. A failed listing fails the start. See [the design](../failed-reads.md).

**Cost.** A passing error on a harmless orphan costs a refill.

**Test.** `TestNoFailedReadLetsAStartDeleteWhatTheManifestHasLost`.
