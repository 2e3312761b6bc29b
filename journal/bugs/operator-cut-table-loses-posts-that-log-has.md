# A restore with a table cut short gave up posts that its log had

**State:** fixed

**Found** by a model-run tester, who cut the only backup's table of records in half. 72 of 100 posts became lost records, while the backup's log had them all.

**Cause.** Such a table sets the database aside, and the recovery from there did not use applied entries. Elsewhere the log filled only a hole of which it had every record.

**Fix.** The recovery reads the folder's send keys, which give each logged send its ID. Both paths now share one search. A whole hole is checked by its hashes. In part of a hole, a send counts only if it was logged in the millisecond before its ID's time, and no other payload under its key was. That keeps a failed attempt from standing in for the message.

**What failed.** The first try found no send keys, since they are written as merges and not as plain values.

**Tests.** `TestARecoveryCostsNoMessageThatTheLogStillHas` and `TestAFailedAttemptDoesNotStandInForALostMessage` failed first. `TestAMessageThatARecoveryTakesFromTheLogStaysDeleted` covers deletions.

**Cost.** A recovery with holes reads its folders up to twice more.

**Second fix.** If the send keys were lost as well, nothing gave the logged sends their IDs. The keys now also come from the other folders and seats.
Failing that, the sends get the IDs that their order in the log implies, and count if the hashes then lead to the next record or the head.
`TestARecoveryWithoutSendKeysCostsNoMessageThatTheLogStillHas` was expected to fail, and passes. `TestAFailedAttemptGetsNoIDFromItsPlaceInTheLog` shows that a wrong guess is refused.

**Third fix.** With no send keys anywhere, a hole was given up if the log had only part of it, or a failed attempt within it. No hash can prove a part, and a saved send leaves the same log as a failed one whose `seq` another took. So those places still get lost records.
But the posts are no longer lost. [Sifting](../sifting.md) keeps them as doubtful, the force counts them, and `network recover --also USER` saves them. A copy with damaged records is now set aside with its log, which the force would otherwise have cleared.

**Tests.** `TestARecoveryWithoutSendKeysKeepsThePartOfAHoleThatTheLogHas` failed before, and wanted the posts in their old places. `TestSiftingFindsThePartOfAHoleThatOnlyTheLogHas` replaces it.
`TestPostsThatOnlyTheLogOfADamagedCopyHasComeBackOnRequest` runs the real programs, and `TestADamagedCopyIsSetAsideWithTheLogThatStillHasItsPosts` covers the log.
