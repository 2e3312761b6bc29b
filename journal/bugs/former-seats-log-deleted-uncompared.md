# A former seat's data was deleted although its log had posts that the holders lacked

**State:** partly fixed

**Found** by a model-run tester, by reading. It has not been shown on the real programs.

**Cause.** Before a bridge deletes a former seat's data, the holders vouch for its heads. Those leave out what the seat had logged and not yet applied. After a rollback that nobody noticed, that can be the only copy of an acknowledged post.

**Fix.** The holders must also have the posts in the part of that log which the bridge's witness or marks show to have been committed.

**Still open.** A follower that stopped before it heard of a commit has no such proof. Its entry looks like that of a deposed leader, which the holders rightly lack.
Keeping every such copy was passed over: a leader that dies under load would then keep its data for good, and healing could not use that bridge for the shard again.

**Test.** `TestHoldersMustHaveWhatAFormerSeatHasCommittedAndNotApplied`.
