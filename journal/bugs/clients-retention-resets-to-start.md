# After a rollback, retention turned a reader's reset into one to the channel's start

**State:** open

**Found** by a model-run tester. The reader had six messages, of which only the last was lost.

**Cause.** The sweep kept a channel's last ID of each epoch, but not its last before a gap, so the fork could not be found among removed messages.

**The fix that was taken out.** The sweep also kept the last ID before each of the channel's latest 16 gaps, and the reader went back to the one before its lost message.
That was an inference from times. A copy that was put back can have left the reader's history anywhere, so it could reset a reader too little, and leave it with wrong messages. [Only proofs](../unheard-histories.md#only-proofs) count now.

**The limit.** A stored cursor or ID that is lost proves nothing, so its reader is reset to the channel's start, with or without retention. Under retention, a reader that obeys drops sound messages which no bridge can give back.
The tester's script [shows that again](../the-last-sweep.md). An archive should set such messages aside, and not delete them.

**Why a lone cursor cannot do better.** Take a home that has #1 to #3, and a reader at a lost #4. The reader may have had those three. Or the hosts went back to #1, saved the reader's #2 to #4, and were then put back to a copy with the first three.
The home's disk and the reader's request are the same in both, so any reset past #1 leaves some reader with lost messages. The same holds for every earlier place.

**What is open.** A running subscription or watch also sends its earlier places. The home passes over those that have expired, so that reader can go to the start too.

**A second fix that was taken out.** [This patch](../resets-among-expired-places.patch) took the latest of those places whose time lay outside every gap, since only the home's history ran then.
If the clocks go back with a rollback, two histories have such a time. The reader then kept a lost message for good, which is worse than setting sound ones aside. A force's recorded end does not help, since such a rollback can precede it.
Only the IDs of expired messages would prove a place, and keeping those undoes what retention is for.

**Tests.** `TestALostCursorIsResetThoughRetentionHasPassedIt` demands the reset to the start, and `TestARunningReaderDropsAnExpiredMessageThatWasLostAsTheClocksWentBack` fails with the patch.
`TestALostCursorKeepsTheExpiredMessagesThatItShares` and `TestARunningReaderKeepsTheExpiredMessagesFromBeforeALoss` are expected to fail.
