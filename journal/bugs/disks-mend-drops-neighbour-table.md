# Mending one table threw away part of a second damaged one

**State:** fixed

A model-run tester of disks found it. With a flipped bit in each of two overlapping tables, the seat logged "mended", led, and saved repeats again on all three seats.

**Cause.** To cut a range out, Pebble 2.1.7 seeks in each table that reaches across its edges, and ignores a seek's error. It takes that side of the table for empty. An erased record that went that way would have uncovered its text.

**Fix.** A mending first checks every table that reaches across an edge, and widens its range over the damaged ones. If one goes bad after that, Pebble's report of it does not return, so the bridge exits before the cut is recorded. The records that arrive are audited at once, and the whole store soon after, since the other seat may be a spoiled one of 0.3.0. Every seat looks send keys up for itself.

At first the audit began 5 s after a start. It drew the tables into the cache, so the find's script could no longer make the seat meet its damage. It also competed with returning peers, and now begins after ten minutes.

**Cost.** A mending reads its neighbours, and may fetch more. Pebble has not been told.

**Tests.** `TestAMendKeepsAllOfADamagedNeighbour`, `TestANeighbourThatGoesBadDuringAMendIsNotDropped`, `TestAMendChecksWhatItBrings`, `TestALeaderThatHasLostSendKeysSpoilsNoOtherSeat`.
