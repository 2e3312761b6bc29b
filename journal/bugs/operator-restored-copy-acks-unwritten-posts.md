# A restored copy that was ahead of its shard acknowledged posts that it never wrote

**State:** fixed

A model-run tester rolled three hosts back, and restored one from a later backup. Posts were then acknowledged with one copy on disk.

**Cause.** The roll call never compared what the seat had applied with the others' history. Raft answers every append below its commit index as held.

**Fix.** Calls, answers and a learner's applications carry a point: the applied entry, its term's start, and its group time. `history.excludes` says whether one history can have two points.
It cannot if their terms contradict each other, if the lower index has the later time, or if one's time lies in a gap of the other. Such a seat waits for an operator before Raft starts, and a leader gives such a learner no seat.

**What failed.** The first plan compared only the lengths of the logs. In the simulator, a shard that had since gone past the copy in the same term cleared it at once, and another let one cursor name two messages.
The lengths are still compared, for holders of an earlier release.

**Cost.** If all three start together and one has another history, all wait.

**Left.** A copy that has applied nothing of the lost history, and has some of it only in its log under a term that was used again, looks sound until the heads are compared. So does one whose hosts' clocks went back too.

**Tests.** `TestASeatWithAnotherHistoryTakesNoPart`, `TestACopyOfALostHistoryTakesNoPartHoweverFarTheShardHasCome` and `TestNoHolderGivesWayToACopyOfALostHistory`.
