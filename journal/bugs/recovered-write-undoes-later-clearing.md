# `network recover` brought back a value that a later write had cleared in a lower epoch

**State:** fixed

**Found** by a model-run tester. It took a force beside two holders that were only cut off, and a force back.

**Cause.** Values are ordered by their stamps, but a clearing reached no higher epoch. That keeps a clock that was ahead from erasing later writes.

**Fix.** A stranded write is judged by stamps alone. A write that the shard serves keeps the old rule.

**Cost.** If a clearing was stamped by clocks that were ahead, and a force lost it, then a later value that a second force strands is not recovered.

**Test.** `TestAClearingOrAnErasureEndsWhatWasStrandedBeforeItInAHigherEpoch`.
