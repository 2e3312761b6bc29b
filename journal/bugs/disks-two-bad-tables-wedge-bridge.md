# Two damaged tables wedged a bridge, which then no longer started

**State:** fixed

A model-run tester of disks found it, with a flipped bit in the footers of two overlapping tables.

**Cause.** Each mending had to open the other's table. Pebble logged the mending as done and left it to the next flush, which failed for ever, also at a start.

**Fix.** A mending [takes its damaged neighbours in](disks-mend-drops-neighbour-table.md), and is never left to a flush. A folder that 0.3.0 wedged is set aside at the start. Pebble cannot be closed in that state, so the bridge exits once, saying so, and refills at its next start.

**Cost.** A mending flushes first.

**Tests.** The footer cases of `TestAMendKeepsAllOfADamagedNeighbour`, and `TestAMendingThatCanNeverBeFlushedDoesNotHangTheStart`.
