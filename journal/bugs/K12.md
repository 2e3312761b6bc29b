# A force or restore from an older copy brings back text whose deletion no bridge has, and can save a send that had failed for its key

**State:** partly fixed

Both were known from the audit (see [what a restore may bring back](../audit-restores.md)), and a model-run tester of the core showed both on real processes.

**Deleted text: fixed where a bridge still has the deletion.** A seat whose copy is later than the survivor's tells it the deletions that it has applied or logged, before the epoch begins. The survivor saves them in the write that begins it,
under their own users, keys and times, so the text is never served. A bridge that the force has unseated, and that comes back before its key is retired, has the leader save its own.
On real processes, 600 of 600 messages stayed deleted in the first case, and were deleted again 1.4 s after the bridges' start in the second. With 0.5.0, 20 of 20 came back after a restore. Seats of 0.5.0 do not take part, and hold nothing up.

Having each seat hand its deletions to the new leader was the first idea. That serves the text meanwhile, and a crash after the seat has discarded its copy loses them.
The cost is one read of what the later copy has beyond the survivor's, and for an unseated bridge one at each start until its data is deleted. A damaged table ends that read.

**Where no bridge has it, no fix is possible.** The copy was made before the deletion, and the other two disks are lost. It is then bit for bit the copy of a shard where nothing was deleted, so no rule at the survivor can tell the two apart.
Only a record outside the shard could, which would be a fourth copy that can be lost too, and readers' copies are not trusted. The case where the survivor does have the deletion is [fixed](leads-force-brings-back-deleted-text.md).

**Erased users: fixed but for a moment.** `erase` notes the user, and each shard's epoch and time, in the operator's folder. `force` repeats the orders once the shard runs, and `network check` fails until they have been repeated. The time keeps the user's later posts. The repeat has a field of its own, so that a bridge of 0.4.0, which would ignore the time, deletes nothing. The map was no place for the orders: every peer gets it, and it would list the erased users' names. The text is served from the shard's start until the repeat has reached it, and orders from before 0.5.0 or from another copy of the folder are not known. `TestARestoreErasesAgainWhatWasErasedSinceItsBackup` failed first.

**A reused key: fixed where a bridge has the marks.** A leader that is cut off logs an attempt. The others save a rival under its key, so its repeat gets `key_reused`. The shard was then forced from the old leader, which applied the attempt.
It now [drops the entries](../online-force.md#the-end-of-the-survivors-log) from where a later term began. `TestAForceFromAnOlderCopySavesNoSendThatFailedForItsKey` and `TestAForceSavesNoSendThatFailedForItsKeyTwoElectionsAgo` fail without that.
If no bridge that answers remembers the next term, the survivor's disk is the same as if the attempt had been committed and acknowledged, so dropping it could lose a saved message. That is a limit.
Calling such a send unknown was tried for the audit and taken back: the same post was saved, and no repeat could settle it. The key still names one message, and readers of the rival get a `reset`.

**Tests.** `TestAForceKeepsTheDeletionsOfTheCopiesThatItGivesUp` and `TestAnUnseatedBridgeThatComesBackHasItsDeletionsSavedAgain` fail without the fixes.
Expected to fail: `TestAForceKeepsADeletionThatNoCopyHas`.

A bridge that is unseated while its copy is in a spare [returns none of that copy's deletions](final-unseated-spare-keeps-deletions.md).
