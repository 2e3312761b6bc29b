# Under retention, a reader of a message that a force had lost got no `reset`

**State:** fixed

**Found** by a model-run tester who checked the clients' record against the promises, with a force from a leader that had been paused.

**Cause.** A cursor among removed messages was trusted unless its time lay in a gap. The force's gap began at the end of the survivor's uncommitted log, which was later than the lost message.

**Fix.** A cursor whose time is past its epoch's end is off the chain, as an ID already was.

**Cost.** None.

**Test.** `TestALostCursorIsResetThoughTheSurvivorsLogPassedItsTime`, which failed first. The find holds.
