# An acknowledged post under a later grant was not saved again after a force

**State:** partly fixed

**Found** by a model-run tester. During a cut, a user was revoked on the forced side and got a new grant. The far side acknowledged a post under it. That post never came back, and nothing was logged.

**Cause.** `sendsOf` dropped every post that was dated after a revocation of its user, whichever grant it had.

**Fix.** The hand-in no longer consults revocations. Revoking and granting again is the documented way to narrow a user's rights, so it must lose nothing.

**Cost, and what is still open.** A post that the far side acknowledged under the void grant, because it had missed the revocation, now comes back too. A record does not name its grant, so the two histories leave the same bytes.
Such a post can be deleted or erased, where a dropped one was gone for good.

**An attempt that was not kept.** The leader put each grant's date in the log, and the returning bridge handed that in with the post. The new leader dropped a post whose grant a final revocation had voided at least 2 s earlier.
That needed no new format of records, and the subtest below passed. But it lost acknowledged posts of a user whose rights had only been narrowed.
The far side never tells such a user's client to renew, so it posts under the old grant although its backend would give a new one. On real processes, 0 of that user's 20 posts came back, against 20 of 20 without the change.
No bridge can tell that user from a banned one, so a date in the record would fail in the same way.

**Tests.** `TestAPostUnderAGrantFromAfterARevocationIsSavedAgain`. Its subtest for the void grant is expected to fail, and takes the place of the revocation in what is now `TestNoStrandedPostReturnsThatWasDeletedOrErased`.
