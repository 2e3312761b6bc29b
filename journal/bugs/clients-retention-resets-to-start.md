# After a rollback, retention turned a reader's reset into one to the channel's start

**State:** fixed

**Found** by a model-run tester. The reader had six messages, of which only the last was lost.

**Cause.** The sweep kept a channel's last ID of each epoch, but not its last before a gap, so the fork could not be found among removed messages.

**Fix.** The sweep also keeps the last ID before each of the channel's latest 16 gaps, in the same list. A fork before those goes back to an earlier epoch's end or to the start, as before. Keeping all 256 could have made a channel's state 4 KB. IDs that were swept before this release cannot be brought back.

**Test.** `TestALostCursorIsResetThoughRetentionHasPassedIt` had demanded the reset to 0, and was seen failing with the right answer. `TestManyElectionsLeaveAChannelItsEpochsEndAndOnlyTheLatestGaps` covers the bound.

**Cost.** Up to 256 bytes for a channel under retention. The encoding is unchanged.
