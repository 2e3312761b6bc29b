# Notes that had become read-only were not read

**State:** fixed, before any release had it

**Found** by a model-run tester, who put three data folders back to old copies and made the map's folder read-only. The shard ran on without an acknowledged message, and `network check` passed with a warning.

**Cause.** A bridge that could not write its notes had no path for the witness, the marks and the revocations there, and so did not read them either. A file system that is remounted read-only after an error does that to a host.

**Fix.** A bridge reads every note in both places, and writes where it can. A read-only file of revocations never counts as whole, since it has missed the later ones.

**Test.** `TestNotesThatHaveBecomeReadOnlyStillShowARollbackAndKeepARevocation`.
