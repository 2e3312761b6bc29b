# A restored bridge that was started twice vouched for its backup's revocations

**State:** fixed

**Found** by a model-run tester's reading of the code, and then shown by the test, of the store alone. It reopened [an earlier gap](bans-lost-bans-count-as-most.md), in which a failed revocation can be missed.

**Cause.** A folder with no note of its epochs and no backup's mark passes for an older release's, whose revocations are whole. The first start removes the mark, and a backup from before a force gets no note.

**Fix.** A backup gets an empty note before it loses its mark.

**Test.** `TestABackupThatHasBeenOpenedIsNotTakenForAnOlderReleasesFolder`, which failed first.
