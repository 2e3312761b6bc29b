# Healing never gave up a newcomer whose copy was stuck

**State:** fixed

**Found** by a model-run tester, on the real programs. With the newcomer's disk hung, the seat was still vacant after 110 s, beside five other spares.

**Cause.** `Copying` meant that a snapshot's link was open, and the leader opened a new one every 16 s.

**Fix.** A seat is copying only if it has stored a piece in the last 5 s. Healing, its count of a vacancy and `network move` all read that one value.

**Cost.** A stuck copy is given up after about 35 s. A newcomer of 0.8.2 still reports an open link as a copy.

**Test.** `TestACopyCountsOnlyWhilePiecesAreStored`.
