# A force or restore from an older copy brings back deleted text, and can save a send that had failed for its key

**State:** open

Both were known from the audit (see [what a restore may bring back](../audit-restores.md)), and a model-run tester of the core showed both on real processes.

**Deleted text.** The copy was made before the deletion, and the other two disks are lost. It is then bit for bit the copy of a shard where nothing was deleted, so no rule at the survivor can tell the two apart. Only a record outside the shard could, and readers' copies are not trusted. For `erase` the operator could keep one, of the user and the time, which a forced shard would carry out before it serves. That needs a new map format, does not reach users' own deletions, and has not been tried. The case where the survivor does have the deletion is [fixed](leads-force-brings-back-deleted-text.md). An operator who has erased a user must run `erase` again after a restore.

**A reused key.** A leader that is cut off logs an attempt. The others save a rival under its key, so its repeat gets `key_reused`. The shard is then forced from the old leader, which applies the attempt and has no rival. That disk is the same as if the attempt had been committed and acknowledged, so dropping the rest of the log would lose saved messages. The sender could call such a send unknown, but the same post would be saved, and no repeat could ever settle it. That was tried for the audit and taken back. The key still names one message, and readers of the rival get a `reset`.

**Tests,** marked as expected to fail: `TestAForceFromAnOlderCopyKeepsALaterDeletion`, `TestAForceFromAnOlderCopySavesNoSendThatFailedForItsKey`.
