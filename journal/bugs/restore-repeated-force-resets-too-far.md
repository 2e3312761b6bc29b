# After a restore's force was cut short and repeated, a reader is reset to its channel's start

**State:** open

**Found** by a model-run tester with the audit's `interrupted` and seed 1101. Three runs failed. A second reader's two runs held, with nothing changed that bears on it. So it depends on timing.

A query after another shard's ID, from between the backup and the restore, gets a `reset` to #0. It reads again what had survived. Nothing is lost or skipped.

**Cause.** The shard skips the epoch of the force that was cut short. A reader may have had a skipped epoch, which can have begun anywhere, unless the map says that it never began (`cutBefore` in `internal/home/store/fork.go`).
The next force says so only if the survivor's copy is not a restored one (`neverBegan` in `internal/cli/operate`). With today's data, these two histories leave the same map and the same disks:

1. A backup is restored, and its force is cut short.
2. An older backup is restored and forced, and its epoch runs and has readers. Then the newer backup is restored on new hosts.

**What was weighed.** None of these was built.

| option | why not |
| --- | --- |
| Trust a restored copy | In the second history the reader is [reset too little](force-rival-epochs-reset-too-little.md), which is a wrong answer. |
| Have the command note that it failed | A force whose command failed can still have begun its epoch. |
| Give each restore an ID, and have the force name it in the map | This would tell the two apart, as long as a backup of the restored folder does not carry the ID along. It changes the store, the status and the signed map, and is the likely fix. |

**Test.** `go run ./test/audit run interrupted --seed 1101` fails, when it does, with "was reset to … #0, and the next had survived". Its check is unchanged. No test in CI shows this bug.
