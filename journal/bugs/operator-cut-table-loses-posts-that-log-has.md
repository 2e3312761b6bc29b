# A restore with a table cut short gave up posts that its log had

**State:** partly fixed

**Found** by a model-run tester, who cut the only backup's table of records in half. 72 of 100 posts became lost records, while the backup's log had them all.

**Cause.** Such a table sets the database aside, and the recovery from there did not use applied entries. Elsewhere the log filled only a hole of which it had every record.

**Fix.** The recovery reads the folder's send keys, which give each logged send its ID. Both paths now share one search. A whole hole is checked by its hashes. In part of a hole, a send counts only if it was logged in the millisecond before its ID's time, and no other payload under its key was. That keeps a failed attempt from standing in for the message.

**What failed.** The first try found no send keys, since they are written as merges and not as plain values.

**Tests.** `TestARecoveryCostsNoMessageThatTheLogStillHas` and `TestAFailedAttemptDoesNotStandInForALostMessage` failed first. `TestAMessageThatARecoveryTakesFromTheLogStaysDeleted` covers deletions.

**Cost.** A recovery with holes reads its folders up to twice more.

**Still open.** If the send keys are lost as well as the records, nothing gives the logged sends their IDs. Applying the log again could, and has not been tried. `TestARecoveryWithoutSendKeysCostsNoMessageThatTheLogStillHas` is expected to fail.
