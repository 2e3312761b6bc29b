# A tail or a follower of state missed a value that a force or a rollback made current again

**State:** fixed

**Found** by a model-run tester, on the real programs. A tail that was behind passed over a value, because a later write had replaced it.
A force or a rollback then lost that later write. A read gave the first value again, but the tail never got it. Nor did it get a `reset`, since its own place had survived.
A follower had the same fault if it stopped between two pages of a catch-up, but only at a rollback, since every force resets it. No release has had the tail's fault.

**Cause.** What a tail is given depends on all that the shard has at that moment, and its cursor named only its own place.

**Fix.** Each answer to a tail of state also names the stamp and term that the shard has reached. The cursor keeps those until the tail has come as far.
If the shard is not proved to have them, the tail gets a `reset` at its own place, which repeats no message.
To reset every tail of state at a new epoch would have been simpler, but a rollback begins none.
A follower's cursor between two pages keeps its seq, and takes the stamp of the log's last write. The home resets it unless the log has a write with that stamp.

**Cost.** The cursor of a tail of state is about 10 bytes longer for each shard in which it is behind. Such a tail is also reset if what was lost had replaced nothing.
During an upgrade, a seat of an earlier release resets a follower that comes to it between two pages.

**Tests.** `TestATailOfStateThatIsBehindIsResetIfWhatLayAheadIsLost`, `TestAFollowerBetweenTwoPagesIsResetIfARollbackLosesAWriteThatItMerged` and `TestATailsCursorKeepsWhatItsStateWasMergedThrough`.
