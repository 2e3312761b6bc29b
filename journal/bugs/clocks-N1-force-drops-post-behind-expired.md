# A force from a damaged-N folder dropped a sound post behind an expired one

**State:** fixed

**Found** by a model-run tester. An acknowledged post was only in the folder's log, and the post that it was sent behind had expired. After the force it was gone, and another record had its `seq`.

**Cause.** The purge had zeroed the first post's salt, which the second names. The recovery waived that check only by a tombstone, and an expired post has none.

**Fix.** A post behind a blanked one that has no tombstone under its key is kept. A deletion there still needs the proof.
Having the purge keep a hash of the salt would be exact, but would do nothing for folders that are purged already.

**Cost.** If the unapplied log has a post that was turned away because the earlier key had been saved with another salt, such a recovery now [saves it](force-cannot-know.md).

**Test.** `TestARecoveryKeepsALoggedPostBehindOneThatHasExpired`.
