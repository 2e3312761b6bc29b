# After a change of leader, a deletion counted as a post in slow mode

**State:** fixed

A model-run tester of readers found it: after a drain, a moderator who had never posted was told to wait an hour.

**Cause.** Followers keep slow mode's waits from the records that they apply, and did not leave deletions out as the leader does.

**Fix.** They do.

**Test.** `TestADeletionStartsNoSlowModeAtAFollower`.
