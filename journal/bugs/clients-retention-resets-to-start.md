# After a rollback, retention turned a reader's reset into one to the channel's start

**State:** partly fixed

**Found** by a model-run tester. The reader had six messages, of which only the last was lost.

**Cause.** The sweep kept a channel's last ID of each epoch, but not its last before a gap, so the fork could not be found among removed messages.

**The fix that was taken out.** The sweep also kept the last ID before each of the channel's latest 16 gaps, and the reader went back to the one before its lost message.
That was an inference from times. A copy that was put back can have left the reader's history anywhere, so it could reset a reader too little, and leave it with wrong messages. [Only proofs](../unheard-histories.md#only-proofs) count now.

**The limit.** A stored cursor or ID that is lost proves nothing, so its reader is reset to the channel's start, with or without retention. Under retention, a reader that obeys drops sound messages which no bridge can give back.
The tester's script [shows that again](../the-last-sweep.md). An archive should set such messages aside, and not delete them.

**Why a lone cursor cannot do better.** Take a home that has #1 to #3, and a reader at a lost #4. The reader may have had those three. Or the hosts went back to #1, saved the reader's #2 to #4, and were then put back to a copy with the first three.
The home's disk and the reader's request are the same in both, so any reset past #1 leaves some reader with lost messages. The same holds for every earlier place.

**Fix for a running reader.** A subscription or watch also sends its earlier places, and the home passed over those that had expired. It now takes the latest whose whole millisecond lies outside every gap, and before its epoch's end.
The reader has had that very message, and only this history ran then. So the two readers above get different answers, which the fix that was taken out could not give.
The home trusts no time if the lost place's own passes that test, if the epoch may have had a rival, or from before its last 64 gaps.

**Cost.** This trusts the clocks, as the home already does for a cursor among expired messages. If they went back with an unnoticed rollback, and a running reader was away for longer than the retention, it can now keep lost messages that have expired.
It used to drop those, with all the sound ones. We chose this because the old harm took only one force, and could not be undone. Keeping the IDs of expired messages would prove both, and would undo what retention is for.

**Tests.** `TestARunningReaderKeepsTheExpiredMessagesFromBeforeALoss` has the fix, and `TestALostCursorIsResetThoughRetentionHasPassedIt` demands the start for a lone cursor.
`TestALostCursorKeepsTheExpiredMessagesThatItShares` and `TestARunningReaderDropsAnExpiredMessageThatWasLostAsTheClocksWentBack` are expected to fail. Stored cursors that had earlier places too would mend the first, and need a new format in each client.
