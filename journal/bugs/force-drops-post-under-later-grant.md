# An acknowledged post under a later grant was not saved again after a force

**State:** fixed. The operator has to decide, since no bridge can.

**Found** by a model-run tester. During a cut, a user was revoked on the forced side and got a new grant. The far side acknowledged a post under it. That post never came back, and nothing was logged.

**Cause.** `sendsOf` dropped every post that was dated after a revocation of its user, whichever grant it had.

**The first fix.** The hand-in no longer consults revocations. Revoking and granting again is the documented way to narrow a user's rights, so it must lose nothing.

**Its cost.** A post that the far side acknowledged under the void grant, because it had missed the revocation, came back too. A record does not name its grant, so the two histories leave the same bytes.
Such a post can be deleted or erased, where a dropped one was gone for good.

**An attempt that was not kept.** The leader put each grant's date in the log, and the returning bridge handed that in with the post. The new leader dropped a post whose grant a final revocation had voided at least 2 s earlier.
That needed no new format of records, and the subtest below passed. But it lost acknowledged posts of a user whose rights had only been narrowed.
The far side never tells such a user's client to renew, so it posts under the old grant although its backend would give a new one. On real processes, 0 of that user's 20 posts came back, against 20 of 20 without the change.
No bridge can tell that user from a banned one, so a date in the record would fail in the same way.

**Fix.** Nothing returns by itself any more. [`network recover`](../recover-command.md) keeps back each post whose first ID is dated at or after a revocation of its user in that channel, and lists it. `--also USER` saves it, and `--give-up` erases it.
Until one of those, the post stays on its bridge and `network check` fails. So by default no banned user's post returns, and no acknowledged post is lost.

**What is left, and why no design helps.** Take two runs with the same cut. In both, the forced side revokes a user, and the far side acknowledges a post under the old grant. In the first the backend would refuse a new grant, and in the second it would give one.
The client never asks, since the far side never tells it to renew. So every bridge and every client holds the same bytes in both runs, and only the backend's owner knows whether the post is wanted. The command therefore asks.

**Cost.** The command also asks about a user who was revoked long before the cut and has had a new grant since, if that revocation has no end. A revocation with an end is forgotten a day after it, and a post that is recovered later than that returns without the question.

**Tests.** `TestPostsFromAfterARevocationReturnOnlyIfTheOperatorSaysSo` replaces `TestAPostUnderAGrantFromAfterARevocationIsSavedAgain`, whose subtest for the void grant was expected to fail.

**A second reader,** a model, agrees. No bridge can know what the backend would have said, and the command loses nothing while it asks. The last sentence under "Cost" is no impossibility, since a bridge could keep an ended revocation for longer. It saves an acknowledged post of a user whose ban is over, and the manual now says so.
