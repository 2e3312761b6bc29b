# After an unseen rollback, an erased user's text is back, and `network check` passes

**State:** fixed

**Found** by a model-run tester, who started three hosts from snapshots older than an `erase`.

**Cause.** The check repeated the folder's erasures and revocations only after a force.

**Fix.** It now always repeats the revocations. That costs one leader a write for each.

**What failed** (fc323002). A leader that lacked an erasure of its own epoch carried it out again. A second model-run tester showed that this deletes the user's new posts, if the clocks went back with the snapshots or were ahead at the erasure. That loss is worse, so it was undone.

**Second fix.** The leader now answers an erasure with each post that it covers: its channel, its ID and a digest of its erased record. The folder keeps those in `network.map.erased.1`, and every check has the leaders delete any of them that has its text back.

- The list includes the posts that were already deleted, since a rollback undoes the user's own deletions too, and an interrupted `erase` is run again.
- An ID alone was not trusted. Where clocks have gone back, a new post could get exactly a lost one's ID.
- The list has a file of its own, since commands of 0.8.4 refuse an unknown field in `network.map.erasures.1`.
- Putting tombstones in the folder would have reused more code, but they have the send keys and devices, and would have stayed there for good.

**Cost.** The folder grows by about 75 bytes for each erased post, and each check costs the leaders one lookup for each. The text is served from the rollback until the check.
An erasure that a leader of 0.8.4 or earlier carried out has no list, until it is run again.

**Tests.** `TestACheckRepeatsARevocationThatAnUnseenRollbackHasUndone`. `TestACheckRepeatsAnErasureThatAnUnseenRollbackHasUndone` failed first, and also wants the user's later post kept. `TestErasingAgainDeletesOnlyTheVeryPosts` covers a reused ID.
