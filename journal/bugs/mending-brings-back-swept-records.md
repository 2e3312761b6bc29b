# A mending brought expired records back to the disk

**State:** fixed

**Found** by a model-run tester who read the code. It showed in a test of the store.

**Cause.** A mending took every record of the other seat, which may have swept less. A sweep runs only when the cutoff has moved, so the text stayed if retention was then turned off.

**Fix.** A mending leaves out the records that this seat has swept. Any that came back earlier go with the first sweep after the upgrade's restart.

**Test.** `TestAMendingBringsBackNoRecordThatHasBeenSwept` failed first.

**Cost.** None.
