# A former seat's data was deleted although its log had posts that the holders lacked

**State:** fixed

**Found** by a model-run tester, by reading. It has not been shown on the real programs.

**Cause.** Before a bridge deletes a former seat's data, the holders vouch for its heads. Those leave out what the seat had logged and not yet applied. After a rollback that nobody noticed, that can be the only copy of an acknowledged post.

**Fix.** The holders must also have the posts in the part of that log which the bridge's witness or marks show to have been committed.

**Second fix.** A follower that stopped before it heard of a commit has no such proof. If one of the bridge's marks contradicts what the seat had applied, there has been a rollback, so the holders must then have the posts of its whole log. No death alone leads to such a mark.

**What failed.** Two wider rules were built, and taken out again.

- The holders had to have every entry that no mark shows to have been replaced. That kept a copy beside a mark from two elections later, and beside none, so an ordinary dead leader would block healing. It also missed a rollback to just before the entry, since the next term then begins in its place.
- The holders had to have every entry that the seat had got from its present term's leader. In a cluster within one process, that kept the follower's copy and let a dead leader's go. But the test needed no rollback for that. A leader syncs beside its followers, so a power cut of both leaves the same disks, with a post that nobody acknowledged. That bridge would get no seat in the shard until its operator moved its whole data folder away.

**Third fix.** No mark contradicts the copy if the holders went back to exactly what it had applied, and the copy was then deleted. The two rules above failed because they had only two outcomes, to keep the whole copy or nothing.
The copy is now [sifted](../sifting.md) first. A logged post that the holders lack is kept by itself, as doubtful, which blocks no healing. `network recover --also USER` saves it.

**Cost.** A dead leader's last post, which nobody acknowledged, is kept too, until its retry is saved, it expires or the operator gives it up.

**Tests.** `TestHoldersMustHaveWhatAFormerSeatHasCommittedAndNotApplied`, and `TestHoldersThatHaveGoneBackMustHaveAllOfAFormerSeatsLog`, which failed first. `TestAFormerLeadersDataGoesAlthoughItsLastPostReachedNobody` guards healing.
`TestAFormerFollowersDataStaysIfTheHoldersLackAPostInItsLog` failed before the third fix. `TestAPostInAFormerFollowersLogOutlastsItsData` replaces it, and wants the post, since the copy itself now goes.
