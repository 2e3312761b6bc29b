# A force deleted posts that had been saved while `shardline erase` ran, and that it had left

**State:** partly fixed

**Found by** a model-run tester, whose revoked user got a new grant during the erasure. A later force that lost nothing deleted 12 to 16 of her posts.

**Cause.** The erasure was noted again with the time of its last step, though earlier steps had passed the channels of those posts.

**Fix.** It is noted once, after the queue has emptied and before the first step. The operator's folder takes the first step's time too, also from a leader of 0.9.0.

**Limit.** A note that 0.9.0 has made does not say when its erasure began, so a force still deletes such posts.

**Cost.** None. **Test.** `TestAnErasureClaimsOnlyTheTimeOfItsFirstStep`. `TestAForceKeepsAPostThatWasSavedDuringAnOldErasure` is expected to fail.
