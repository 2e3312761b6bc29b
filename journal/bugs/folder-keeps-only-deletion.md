# A deletion that existed only in a `damaged-N` folder could be lost

**State:** fixed

**Found** by a model-run tester who read the code. It was first listed as a limit, though it was only costly to mend.

**Cause.** A bridge merged only the tombstones in such a folder. A deletion that it had logged and not applied has none, and nor has any in a folder from before 0.7.0. After a force from an older copy, the text was served again.

**Fix.** Taking every logged deletion at its word would be wrong: it may not be allowed, and its message may be only in the log too, where it has no ID yet. So the purge, which reads the folder anyway, collects the IDs that deletions name.
If the set lacks one, the bridge puts the shard together in a scratch database, as a recovery does, and applies the rest of the log there. That is rare, so an ordinary folder costs no second reading.

A logged deletion may never have been committed, and its sender then has no ack for it. It therefore counts only after a force, and not if the bridge's own copy has passed its time in that epoch.

**Limits.** If damage has taken the message too, nothing shows whose it was, or whether the deletion was allowed.
A bridge without a copy of the shard cannot tell whether the entry was committed. It carries the deletion out, as a seat does with those in a log that it discards.
The replay checks its right, expiry, key and order as any apply does, so one that [would have failed](purged-salt-lets-failed-send-pass.md) stays void.

**Tests.** `TestAForceFindsTheDeletionsThatAFolderHasOnlyLogged` and `TestTheDeletionsOfAFolderWithoutASetAreFound` failed first. `TestAFoldersLoggedDeletionIsVoidIfTheShardWentOnWithoutIt` guards the other side.
