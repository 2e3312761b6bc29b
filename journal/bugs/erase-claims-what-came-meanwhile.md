# A force deleted posts that had been saved while `shardline erase` ran, and that it had left

**State:** fixed

**Found by** a model-run tester, whose revoked user got a new grant during the erasure. A later force that lost nothing deleted 12 to 16 of her posts.

**Cause.** The erasure was noted again with the time of its last step, though earlier steps had passed the channels of those posts.

**Fix.** It is noted once, after the queue has emptied and before the first step. The operator's folder takes the first step's time too, also from a leader of 0.9.0.

**Notes of 0.9.0.** That release also noted each erasure at its start. So a note without the operator's time that follows another of its user and epoch may be such an end.
It now asks nothing, in that epoch, of a copy that has lived through it. Such a copy has the erasure's deletions in its log. An older copy, and a `damaged-N` folder, are still erased up to the later note,
since nothing there tells what the steps had left.

**Cost.** A second erasure of one user in one epoch by 0.11.0 looks the same. A force no longer finishes one that had failed. If every bridge has lost its deletions, and the backup was taken while it ran,
the text is served until `network check` deletes it again.

**Tests.** `TestAnErasureClaimsOnlyTheTimeOfItsFirstStep` and `TestAForceKeepsWhatWasSavedDuringAnOldErasure`.
