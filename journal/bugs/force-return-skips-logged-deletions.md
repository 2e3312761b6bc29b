# An unseated bridge did not return the deletions that it had only in its log

**State:** fixed

**Found** by a model-run tester of [K12's fix](K12.md). Two seats acknowledged 8 deletions and were killed at once. After a force and their return, one or two texts were still served.

**Cause.** Applying is not synced, and a bridge without a seat never replays its log.

**Fix.** It also returns what the rest of its log would save, judged as at an apply, as a seated one does. That costs one read of the log.

**Test.** `TestAnUnseatedBridgeReturnsADeletionThatItHasOnlyLogged`, which failed first.
