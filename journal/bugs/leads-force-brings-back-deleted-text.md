# A force brought deleted messages back, although the survivor's log had their deletions

**State:** fixed

A model-run tester who followed up leads found it, by killing a follower just after it had synced some posts and their deletions, and forcing from its disk.

**Cause.** A force applies the rest of the survivor's log in the new epoch, which renames those messages. A deletion among them named the old ID, found nothing, and was dropped. A later deletion by the acknowledged ID got 400.

**Fix.** A renamed message keeps its stamp and `seq`, and `Judge.Retarget` finds it by those and has the deletion name its present ID. That runs in the survivor's replay and at the leader before the log. It does not run at an ordinary apply, where a seat of release 0.3.0 would decide otherwise.

**Tests.** `TestAForceKeepsTheDeletionsInTheRestOfTheLog`, `TestAMessageIsDeletedByItsIDOfAnEarlierEpoch`.
