# A force or restore from an older copy brings back deleted text, and can save a send that had failed for its key

**State:** partly fixed

Both were known from the audit (see [what a restore may bring back](../audit-restores.md)), and a model-run tester of the core showed both on real processes.

**Deleted text.** The copy was made before the deletion, and the other two disks are lost. It is then bit for bit the copy of a shard where nothing was deleted, so no rule at the survivor can tell the two apart. Only a record outside the shard could, and readers' copies are not trusted. The case where the survivor does have the deletion is [fixed](leads-force-brings-back-deleted-text.md).

**Erased users: fixed but for a moment.** `erase` notes the user, and each shard's epoch and time, in the operator's folder. `force` repeats the orders once the shard runs, and `network check` fails until they have been repeated. The time keeps the user's later posts. The repeat has a field of its own, so that a bridge of 0.4.0, which would ignore the time, deletes nothing. The map was no place for the orders: every peer gets it, and it would list the erased users' names. The text is served from the shard's start until the repeat has reached it, and orders from before 0.5.0 or from another copy of the folder are not known. `TestARestoreErasesAgainWhatWasErasedSinceItsBackup` failed first. Users' own deletions have no record outside the shard, and still come back.

**A reused key.** A leader that is cut off logs an attempt. The others save a rival under its key, so its repeat gets `key_reused`. The shard is then forced from the old leader, which applies the attempt and has no rival. That disk is the same as if the attempt had been committed and acknowledged, so dropping the rest of the log would lose saved messages. The sender could call such a send unknown, but the same post would be saved, and no repeat could ever settle it. That was tried for the audit and taken back. The key still names one message, and readers of the rival get a `reset`.

**Tests,** marked as expected to fail: `TestAForceFromAnOlderCopyKeepsALaterDeletion`, `TestAForceFromAnOlderCopySavesNoSendThatFailedForItsKey`.
