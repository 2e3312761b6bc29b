# A force gives up messages that another seat's log has

**State:** fixed

**Found** by a model-run tester. Two seats had a bad block at the same record, and the survivor had no log. `--empty` gave up 28 messages, and a force from the other seat lost none.

**Cause.** `View.Lend` sent only records. Only the survivor made records again from its log.

**Fix.** A survivor can ask a seat for all that it can read of one kind of key. It borrows the logs before it asks for `--empty`, and again before it gives anything up. It borrows send keys too if its own are damaged.
The request is a range in which no record can lie, so a seat of 0.8.3 answers that it has nothing. That seat would refuse the log's real range, and the survivor would wait for ever.

**Tests.** `TestAForceGivesUpNothingThatAnotherSeatsLogHas` was expected to fail. It now passes without `--empty`.

**Cost.** A survivor whose holes no record fills fetches both seats' logs up to twice.

**Related.** The same tester's random runs found [a backup that won over a newer folder](force-from-backup-ignores-newer-folder.md) and [channels that vanished](recovery-drops-channels-without-heads.md).
