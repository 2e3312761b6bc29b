# After a force, a deletion could appear before a `complete_until`, and a reader by time missed it

**State:** fixed

**Found** by a model-run tester. A leader is cut off and logs a deletion, which never commits. The other two answer a query with a later `complete_until`, and are then lost. The shard is forced from the old leader.

**Cause.** Before a force, the deletions in the unapplied end of a log become tombstones, since some may have been acknowledged. The force dropped the entry, as [it does for posts](record-force-breaks-complete-until.md),
but then saved the deletion that the tombstone asked for, under the stamp that it had in the log.

**Fix.** A bridge that takes a deletion from the unapplied end of a log, and did not know it before, adds a note of that to the set. A force gives a deletion with such a note the time of the force.
A committed one keeps its time, and so does a retry that the others saved, if its tombstone is known. The first fix looked only at the survivor's own log, and missed the other bridges'. It has been deleted.

**Cost.** If the tombstone of a committed deletion reaches such a bridge only afterwards, a reader by time can get that deletion twice. A bridge of an earlier release adds no note.

**Test.** `TestADeletionWhoseEntryAForceDropsGetsTheTimeOfTheForce`, which fails without the fix.
