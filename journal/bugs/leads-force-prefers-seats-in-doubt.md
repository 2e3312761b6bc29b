# A force took a seat in doubt, and discarded the only copy of saved posts

**State:** fixed

A model-run tester rolled three hosts back, put one's latest data back, and forced with all three as survivors. The command took a seat that had gone back, said that nothing was lost, and left 1 of 21 posts.

**Cause.** Copies were ranked by term and index, which holds only within one history. The seats that had gone back had a later term. The command knew nothing of doubts, and bridges left out the earlier marks that prove the fork.

**Fix.** Bridges report their doubts, and those marks. The command passes over a seat in doubt, and needs `--empty` to take one beside a sound holder. It refuses to choose between two histories, of a rollback or of rival forces.
It counts the other history's entries as lost, and keeps that history's marks out of the order, where they would condemn the survivor's last entries. `network check` no longer advises the leader.

**Cost.** With two histories the operator must name one survivor. The count is of log entries, so it includes those of the other history that hold no message.

**Weighed and left.** Counting every tail past the start of a later term as a fork would refuse each force beside a deposed leader. So a fork needs a mark.

**Tests.** `TestAForceComparesOnlySoundCopiesOfOneHistory` and `TestAForceCountsTheOtherHistoryAsLost`.
