# A following backup gave up the only copy of what a force had lost

**State:** fixed

**Found** by a model-run tester, who read the code and then reproduced it on real processes. No release had it.

A shard lost all three disks, and the operator restored it from a dated backup. A following backup, which still ran and had every message since, copied the new epoch and dropped its own copy within seconds.

**Cause.** It took a force for the operator's word that the rest is given up. But the force tells the operator only what the bridges hold, and knows nothing of a following backup.

**Fix.** Before it installs the new epoch, it looks up each post of its spare among the records that it has staged: by ID and hash, or else by send key and payload, since a force gives the survivor's last posts new IDs.
Deleted and expired posts do not count. If one is missing, the spare stays the copy that a restore takes, and the lag alert fires. It goes on by itself after a restore that brings the posts back, or once the operator deletes the spare.

| option | why not |
| --- | --- |
| Compare the copy with the time at which the epoch ended | That misses posts which damage or an earlier rollback took from the survivor. |
| Install the new epoch, and keep the old copy as a second folder | Each force could add a database to purge, and nothing would make the operator decide. |
| A flag that accepts forces | It would stay in the supervisor's command, and accept the next mistake too. |

**Cost.** Until the operator decides, that shard's messages from after the force cannot be restored from this backup. Every force makes it read its old copy twice more.

**Tests.** `TestAFollowingBackupKeepsWhatAForceLostButNoDeletedText` and `TestAFollowingBackupGivesUpWhatAForceLostOnceItsSpareIsDeleted` failed before the fix.
