# A Go peer that was suspended for 5 to 10 s just after its grant's end was denied 3 s after it woke

**State:** fixed

**Found** by a model-run tester of the clients' fixes. The backend was down, and came back in time.

**Cause.** A denied peer hears a bridge only when it dials, so during an appeal only 10 s of silence counted as an absence.

**Fix.** If the process has stalled, 5 s do.

**Cost.** None.

**Test.** `TestAStallInAnAppealIsAnAbsenceAfter5s`, which failed first.
