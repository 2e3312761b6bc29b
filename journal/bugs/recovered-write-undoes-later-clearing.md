# `network recover` brought back a value that a later write had cleared in a lower epoch

**State:** fixed

**Found** by a model-run tester. It took a force beside two holders that were only cut off, and a force back.

**Cause.** Values are ordered by their stamps, but a clearing reached no higher epoch. That keeps a clock that was ahead from erasing later writes.

**Fix.** A write that is dated before the shard's own end of a lower epoch is a rival's, and counts as of that epoch.

The first fix judged all that was stranded by stamps alone. A model-run tester then showed a loss: a clearing that wrong clocks had dated ahead,
and that a restore had lost, destroyed later values once a second force stranded them. A descendant's stamps lie after that end, so it is now spared.

**Cost.** A rival's stranded write is judged by its stamp, and so by the two sides' clocks. No time was measured.

**Test.** `TestAClearingOrAnErasureEndsWhatWasStrandedInAHigherEpochOnlyIfThatWasARivals`.
