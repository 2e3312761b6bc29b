# After a force, a deletion could appear before a `complete_until`, and a reader by time missed it

**State:** partly fixed

**Found** by a model-run tester. A leader is cut off and logs a deletion, which never commits. The other two answer a query with a later `complete_until`, and are then lost. The shard is forced from the old leader.

**Cause.** Before a force, the deletions in the unapplied end of a log become tombstones, since some may have been acknowledged. The force dropped the entry, as [it does for posts](record-force-breaks-complete-until.md),
but then saved the deletion that the tombstone asked for, under the stamp that it had in the log.

**Fix.** The survivor notes which deletions lie in the unapplied end of its own log. One that it still owes after applying what it keeps of that end was dropped, and gets the time of the force.
A committed deletion keeps its time, and so does a retry that the others saved, if its tombstone is known. No stored format changes.

**What is left.** A tombstone does not say whether its deletion was committed. If it comes from the unapplied log of another bridge than the survivor, or from a log that the survivor has since discarded, the force still
uses the logged stamp, and a reader by time can miss the deletion. The same goes for a survivor whose log lies in a damaged table. This is from reading the code, and has not been reproduced. The text is deleted either way.
A mark in the tombstone would mend it, and needs a new format. Giving every owed deletion the time of the force would too, but readers by time would get each committed one twice.

**Test.** `TestADeletionWhoseEntryAForceDropsGetsTheTimeOfTheForce`, which fails without the fix.
