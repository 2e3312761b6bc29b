# After a rollback, retention turned a reader's reset into one to the channel's start

**State:** limit

**Found** by a model-run tester. The reader had six messages, of which only the last was lost.

**Cause.** The sweep kept a channel's last ID of each epoch, but not its last before a gap, so the fork could not be found among removed messages.

**The fix that was taken out.** The sweep also kept the last ID before each of the channel's latest 16 gaps, and the reader went back to the one before its lost message.
That was an inference from times. A copy that was put back can have left the reader's history anywhere, so it could reset a reader too little, and leave it with wrong messages. [Only proofs](../unheard-histories.md#only-proofs) count now.

**The limit.** A stored cursor or ID that is lost proves nothing, so its reader is reset to the channel's start, with or without retention. Under retention, a reader that obeys drops sound messages which no bridge can give back.
The tester's script [shows that again](../the-last-sweep.md). An archive should set such messages aside, and not delete them.

**Test.** `TestALostCursorIsResetThoughRetentionHasPassedIt` demands the reset to the start.
