# A force or restore from an older copy brought deleted text back, and could save a send that had failed for its key

**State:** fixed

Both were known from the audit (see [what a restore may bring back](../audit-restores.md)), and a model-run tester of the core showed both on real processes.

**Deleted text: fixed wherever a bridge still has the deletion.** The seats and two bridges outside the shard keep [a set of its deletions](../deletions.md). The survivor gathers it from every bridge that answers,
and saves what its copy lacks in the write that begins the epoch, so the text is never served. A bridge that comes back later has the leader save the rest. With 0.5.0, 20 of 20 deleted messages came back after a restore.
With 0.6.0 they still did if all three seats had lost their disks.

Having each seat hand its deletions to the new leader was the first idea. That serves the text meanwhile, and a crash after the seat has discarded its copy loses them.

**Where no bridge has it, that is a limit.** The copy was made before the deletion, and every disk that had the deletion is lost. The copy is then bit for bit that of a shard where nothing was deleted, so no rule at any bridge can tell the two apart.
Readers' copies are not trusted. It takes the loss of five bridges' disks, or of all of a smaller network's, or of the seats' within a moment of the deletion.

**Erased users: fixed.** `erase` notes the user, and each shard's epoch and time, in the set and in the operator's folder. `force` gives the folder's notes to the survivor before the epoch begins, and `network check` gives them to the leader.
The time keeps the user's later posts. The map was no place for them: every peer gets it, and it would list the erased users' names.

**A reused key: fixed where a bridge has the marks.** A leader that is cut off logs an attempt. The others save a rival under its key, so its repeat gets `key_reused`. The shard was then forced from the old leader, which applied the attempt.
It now [drops the entries](../online-force.md#the-end-of-the-survivors-log) from where a later term began. `TestAForceFromAnOlderCopySavesNoSendThatFailedForItsKey` and `TestAForceSavesNoSendThatFailedForItsKeyTwoElectionsAgo` fail without that.
If no bridge that answers remembers the next term, the survivor's disk is the same as if the attempt had been committed and acknowledged, so dropping it could lose a saved message. That is a limit.
Calling such a send unknown was tried for the audit and taken back: the same post was saved, and no repeat could settle it. The key still names one message, and readers of the rival get a `reset`.

**Tests.** `TestAForceKeepsTheDeletionsOfTheCopiesThatItGivesUp` and `TestAnUnseatedBridgeThatComesBackHasItsDeletionsSavedAgain` fail without the fixes.
`TestARestoreOfEverySeatBringsNoDeletedTextBack` and `TestARestoreErasesAgainWhatWasErasedSinceItsBackup` run on real processes.
