# After an unseen rollback, an erased user's text was back, and `network check` passed

**State:** fixed

**Found** by a model-run tester, who started three hosts from snapshots older than an `erase`.

**Cause.** The check repeated the folder's erasures and revocations only after a force.

**Fix.** It always repeats them. A leader that lacks an erasure of its own epoch carries it out again. The text is served until that check, since no bridge can know of the rollback.

**Not taken.** Seats could carry out every erasure of their own epoch. One that an earlier release had [dated ahead](operator-erasure-dated-ahead-deletes-later-posts.md) would then delete later posts with no force at all.

**Cost.** Each check costs the leaders a write for the erasures, and one of them a write for each of the folder's revocations.

**Test.** `TestACheckRepeatsTheNotesThatAnUnseenRollbackHasUndone`, which failed first.
