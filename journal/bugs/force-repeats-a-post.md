# After a force, a reader that polls by time can get a post twice

**State:** limit

**Found** by a model-run reader of the manual.

**Cause.** A force saves a post at the present time if nobody can tell whether its entry was committed.

**Why no design helps.** Take a leader that logs a post at time 10, and is cut off. In one history the other two commit it, and a reader gets it and is told that time 20 is complete.
In another they elect a leader without it, and the reader is told the same. Both bridges are then lost, with no mark elsewhere. The survivor has the same bytes in both histories, and the reader asks the same: what came after 20?
An answer with the post repeats it in the first history, and one without it loses it in the second. Dropping the post loses an acknowledged one in the first.
Only the reader knows which it has had. It can tell by the first ID, or resume from a cursor, which names its history. The same holds for [a deletion](force-backdates-a-deletion.md).

**Test.** `TestAReaderByTimeGetsAPostThatOnlyAForceHasSaved` has the second history, in which the post must come.
