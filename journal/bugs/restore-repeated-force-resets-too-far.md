# After a restore's force was cut short and repeated, a reader is reset to its channel's start

**State:** fixed

**Found** by a model-run tester with the audit's `interrupted` and seed 1101. Three runs failed. A second reader's two runs held, with nothing changed that bears on it. So it depends on timing.

A query after another shard's ID, from between the backup and the restore, gets a `reset` to #0. It reads again what had survived. Nothing is lost or skipped.

**Cause.** The shard skips the epoch of the force that was cut short. A reader may have had a skipped epoch, which can have begun anywhere, unless the map says that it never began (`cutBefore` in `internal/home/store/fork.go`).
The next force said so only if the survivor's copy was not a restored one (`neverBegan` in `internal/cli/operate`). These two histories left the same map and the same disks:

1. A backup is restored, and its force is cut short.
2. An older backup is restored and forced, and its epoch runs and has readers. Then the newer backup is restored on new hosts.

**Fix.** Each database has a random ID, in a file that no backup copies. It is new after every restore, and when another bridge takes the folder over.
A force writes its survivor's ID into the map, as `survivor_disk`. The next force trusts a restored copy if it still has that ID, which is so only in the first history.

**What else was weighed.**

| option | why not |
| --- | --- |
| Trust a restored copy | In the second history the reader is [reset too little](force-rival-epochs-reset-too-little.md), which is a wrong answer. |
| Have the command note that it failed | A force whose command failed can still have begun its epoch. |
| Have the disk note the map's version at its restore | New hosts can start from the backup's old map, and get the force's map afterwards. |

**Tests.** `TestARestoreWhoseForceWasCutShortSendsNoReaderBackToTheStart` has the first history, and failed before the fix. `TestReadersOfEveryEpochOutlastRestoresFromAnOlderAndThenANewerBackup` has the second.

**Since then.** In place of `TestARestoreWhoseForceWasCutShortSendsNoReaderBackToTheStart` there is now `TestARestoreWhoseForceWasCutShortResetsAReaderAfterAnotherShardsLostID`.
