# An erasure that came back after a force missed the posts that the force had saved

**State:** fixed, apart from one open case

**Found** by a model-run tester. A user's post lay in the log of a dead leader alone, and the user was erased. The shard was forced from that log, from another copy of the operator's folder, while the only bridge with the erasure was away.
When that returned, the user's other posts were deleted again, and this one stayed for good.

**Cause.** An erasure covers posts up to its own epoch and time. A force gives the rest of the survivor's log the new epoch, and sometimes the present time.

**Fix.** An epoch's end records where that rest ended in the log, and where it ends as saved. An erasure judges those posts by the earlier epoch and time.
The gap after the end marks the same place without a stored field, but old gaps are dropped, and the next one would then have cost posts from after the force.

**Cost.** 20 bytes of `Progress` for each force that had such a rest.

**What is open.** A postponed post counts as logged at the end of that rest. So it stays if the survivor's log goes on past the time of an erasure that it knew nothing of.
`TestALateErasureTellsPostponedPostsFromBeforeItAndAfterIt` reproduces that in the store, and is expected to fail.
Counting such posts from the start of the rest would instead delete some that came after the erasure. An exact answer needs each post's first time,
which the force does not store. In `Progress` those times would be written again with every batch, so they need a key of their own that copies carry.

**Test.** `TestAnErasureThatReturnsAfterAForceDeletesWhatOnlyTheForceHasSaved`.
