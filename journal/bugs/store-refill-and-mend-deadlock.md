# A snapshot and a mending waited for each other

**State:** fixed

A model-run tester of the store found it. The snapshot had to read a deletion's target in a damaged table. The mending had to have the newer cutoff, which only the snapshot brings.

**Cause.** The way out, a refill, was taken only for a stuck entry of the log.

**Fix.** Entries and snapshots wait for a mending in one way, and both count as stuck. The seat sets its data aside only if both other seats have answered, which only cleared and current ones do.

**Cost.** In this case one bad block costs a refill of the whole bridge. Taking the other seat's cutoff early would save that, but the log could then still ask for what had been swept.

**Test.** `TestASnapshotAndAMendingThatNeedEachOtherEndInARefill`.
