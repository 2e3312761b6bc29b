# After an unseen rollback, an erased user's text is back, and `network check` passes

**State:** partly fixed

**Found** by a model-run tester, who started three hosts from snapshots older than an `erase`.

**Cause.** The check repeated the folder's erasures and revocations only after a force.

**Fix.** It now always repeats the revocations. That costs one leader a write for each.

**What failed** (fc323002). A leader that lacked an erasure of its own epoch carried it out again. A second model-run tester showed that this deletes the user's new posts, if the clocks went back with the snapshots or were ahead at the erasure. That loss is worse, so it was undone.

**Left.** The erased text stays until the operator runs `erase` again, or forces the shard. The folder could note the IDs that the erasure deleted, in place of a time. That is untried.

**Tests.** `TestACheckRepeatsARevocationThatAnUnseenRollbackHasUndone`. `TestACheckRepeatsAnErasureThatAnUnseenRollbackHasUndone` is expected to fail.
