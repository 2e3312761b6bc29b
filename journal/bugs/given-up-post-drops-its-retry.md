# Once a stranded post was given up, its acknowledged retry was dropped uncounted by a later force

**State:** partly fixed

**Found** by a model-run tester. A restore that brought the post back had the same effect.

**Cause.** The entry that keeps a given-up post from returning matched it under any ID, for good.

**Fix.** The entry keeps the epoch in which it was made, in a field that it did not use. It ends when a sifting meets a later ID from that epoch on, or a database's copy of a later epoch.

The first fix read an entry of 0.9.0 as one of epoch 0. A model-run tester showed that the upgrade then stranded its post again. Such an entry now covers every copy, as it did.

**What is left.** What 0.9.0 gave up keeps the old fault. A restored post keeps its ID, and a file of a `damaged-N` folder does not say its epoch. So a post that was given up, restored, and stranded again only in such a folder stays given up.

**Test.** `TestAPostThatWasGivenUpIsStrandedAgainOnlyIfTheShardHasServedItSince` and `TestAPostThatAnEarlierReleaseGaveUpStaysSo`. `TestTheRetryOfAPostThatAnEarlierReleaseGaveUpIsStranded` is expected to fail. No test shows the case of a `damaged-N` folder.
