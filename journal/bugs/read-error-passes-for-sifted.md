# Reads that failed for a few seconds made a bridge delete the only copy of saved posts

**State:** fixed

**Found** by a model-run tester. During a force, one table gave EIO for 3 s. History then had 0 of its 30 posts, and `network check` passed.

**Cause.** The sifting took an unreadable file for one without posts, and never read it again.

**Fix.** [One reader](../failed-reads.md) fails until the sectors have been unreadable for 2 minutes. A file whose sectors come back later is sifted again.

**Cost.** A folder with a bad sector counts as unsifted for 2 minutes after each start.

**Test.** `TestNoFailedReadHidesAPostFromASifting` and `TestAFileWhoseLostSectorsComeBackIsSiftedAgain`.
