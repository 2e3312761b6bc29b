# A grant that came during a dial could wait out the old grant's back-off

**State:** fixed

**Found** by the full test run: `TestAGrantAddedByHandBringsBackAChannelThatWaitsForTheBackend` took 1.4 s against its 1. Release 0.3.0 fails it too, about once in 50 runs.

**Cause.** A new grant cleared the failures of a role that had no dial under way. A dial whose Hello had already left was refused, and then backed off by all the old grant's failures.

**Fix.** That refusal clears them too.

**Cost.** None.

**Test.** `TestANewGrantEndsTheWaitAfterADenial`, which now begins with earlier failures.
