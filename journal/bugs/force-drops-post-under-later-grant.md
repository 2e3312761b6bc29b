# An acknowledged post under a later grant was not saved again after a force

**State:** fixed

**Found** by a model-run tester. During a cut, a user was revoked on the forced side and got a new grant. The far side acknowledged a post under it. That post never came back, and nothing was logged.

**Cause.** `sendsOf` dropped every post that was dated after a revocation of its user, whichever grant it had.

**Fix.** The hand-in no longer consults revocations. Revoking and granting again is the documented way to narrow a user's rights, so it must lose nothing.

**Cost, and what is still open.** A post that the far side acknowledged under the void grant, because it had missed the revocation, now comes back too. A record does not name its grant, so the two histories leave the same bytes.
Such a post can be deleted or erased, where a dropped one was gone for good. Storing the grant's date with each post would tell them apart. That needs a new format of records, and has not been tried.

**Tests.** `TestAPostUnderAGrantFromAfterARevocationIsSavedAgain`. Its subtest for the void grant is expected to fail, and takes the place of the revocation in what is now `TestNoStrandedPostReturnsThatWasDeletedOrErased`.
