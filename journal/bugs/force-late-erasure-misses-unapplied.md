# An erasure that came back after a force missed the posts that the force had saved

**State:** fixed

**Found** by a model-run tester. A user's post lay in the log of a dead leader alone, and the user was erased. The shard was forced from that log, from another copy of the operator's folder, while the only bridge with the erasure was away.
When that returned, the user's other posts were deleted again, and this one stayed for good.

**Cause.** An erasure covers posts up to its own epoch and time. A force gives the rest of the survivor's log the new epoch, and sometimes the present time.

**Fix.** An epoch's end records where that rest ended in the log, and where it ends as saved. An erasure judges those posts by the earlier epoch and time.
The gap after the end marks the same place without a stored field, but old gaps are dropped, and the next one would then have cost posts from after the force.

That alone was too little. A postponed post counted as logged at the end of that rest, so it stayed if the survivor's log went on past the erasure's time.
Counting such posts from the start of the rest would instead have deleted some that came after the erasure. So a force now stores where the posts of each postponed entry began in the log,
and an erasure judges each post by exactly the stamp that it had there. In `Progress` those times would be written again with every batch, so they have a key of their own,
which snapshots, spares, backups and recoveries carry.

**Cost.** 20 bytes of `Progress` for each force that had such a rest, and 24 bytes, written once for each force, for each postponed entry that saved a message.

At first a shard kept only the times of its newest 32,768 postponed entries, so that they fitted in one packet of a snapshot. Past that number the erasure missed posts again.
A snapshot now carries them in as many packets as they need, and a time goes only when its messages expire.

**Limit.** A post whose first time was lost to damage in a shard's only copy counts as logged at the end of its rest. No node can know better: the damaged bytes were the only record
of whether it came before the erasure or after it. It can then be missed, but is never deleted wrongly.

**Tests.** `TestAnErasureThatReturnsAfterAForceDeletesWhatOnlyTheForceHasSaved`, `TestALateErasureTellsPostponedPostsFromBeforeItAndAfterIt` and `TestARefillCarriesTheFirstTimesOfAnyNumberOfPostponedPosts`.
