# Once a stranded post was given up, its acknowledged retry was dropped uncounted by a later force

**State:** fixed

**Found** by a model-run tester. A restore that brought the post back had the same effect.

**Cause.** The entry that keeps a given-up post from returning matched it under any ID, for good.

**Fix.** The entry keeps the epoch in which it was made, in a field that it did not use. It ends when a sifting meets a later ID from that epoch on, or a database's copy of a later epoch.

The first fix read an entry of 0.9.0 as one of epoch 0. A model-run tester showed that the upgrade then stranded its post again, so the second had it cover every copy.
It now ends at a later ID of a later epoch than its own. Only a restore leaves the ID as it was, and a `damaged-N` folder does not say its epoch.
So once in each epoch the bridge asks the holders about what was given up earlier, and drops the entries of the posts that they have.

**Cost.** If 0.9.0 gave a post up while the bridge had it under two IDs, it can be stranded once more. A bridge that is away for the whole of the restored epoch cannot ask, and goes by its copies alone.

**Tests.** `TestAPostThatWasGivenUpIsStrandedAgainOnlyIfTheShardHasServedItSince`, `TestAPostThatAnEarlierReleaseGaveUpStaysSo`, `TestTheRetryOfAPostThatAnEarlierReleaseGaveUpIsStranded`
and `TestAPostThatARestoreHasBroughtBackIsNoLongerGivenUp`.
