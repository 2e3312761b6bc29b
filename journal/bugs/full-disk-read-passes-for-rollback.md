# A read without a commit could pass for a rollback

**State:** fixed

**Found** by a model-run second reader of [the fix for reads beside a full disk](store-full-disk-behind-log-stops-reads.md), and shown in the simulator. No release had it.

**Cause.** That fix let a leader confirm reads if only empty entries followed those that it knew to be committed. But the leader before it may have committed its own first entry, which is empty, and have told the
other bridges that mark. The new leader then confirmed a lower one. A bridge takes that for [proof of a rollback](../marks.md), which lasts until a force. No post was missed.

**Fix.** The entries after the known commit must be the first of terms that this seat has led since its roll call. It would know if one of those had been committed.

The same fix was to spare such a read the wait for a fresher committed time. It passed that on in a field which the bridge's own reads left out, so only the tests were spared. The seat now says it.

**Cost.** Reads wait for space, as in 0.11.1, if the leader restarts before its term's first commit, or follows one that died just after its own.

**Tests.** `TestALeaderThatMissedTheCommitOfAnEmptyEntryConfirmsNoReadWithoutIt` failed first. `TestALeaderThatIsElectedAgainBesideAFullDiskStillNeedsNoRefillForReads` guards the other side.
