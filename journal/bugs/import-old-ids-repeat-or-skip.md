# After an import, an ID or a place from the old network repeated or skipped messages

**State:** partly fixed

**Found** by a model-run tester: history after an ID that the import had renamed gave that message again. A test of every use of an old ID then showed more.

| with something from the old network | what happened | now |
| --- | --- | --- |
| History or a subscription after the channel's own ID | It repeated messages | The right answer |
| History before it | It had the message itself, or lacked earlier ones | The right answer |
| State about it, if its stamp had moved | It was empty | The right answer, under the ID that was asked for |
| After an ID that a force had lost | No `reset` | A `reset` |
| After another channel's ID | It repeated messages | The right answer, or a `reset` if that ID has changed |
| The id of an HTTP stream of over 32 channels | It was taken, though its levels go by the old homes | `invalid`, if the homes differ |
| The same from a peer of 0.9.0 | It repeated messages | A `reset` for each channel that has no cursor of its own in it |
| A cursor of state, if the writes kept their IDs | It went on, though the import numbers writes afresh | A reset |
| A marker or cursor at the last expired message | A false `reset` to 0, so every post was unread | It goes on |
| A message by ID, a deletion, a write about it, a tail | Right, or an error | The same |

**Cause.** A home took an ID that it did not have for a time. The new ID has another shard and epoch, so it sorts on either side of the old one. Equal stamps were also moved apart within each new shard, which changed the order across shards.

**Fix.** For an ID from before its import, a home looks for the channel's message with that stamp and `seq`. The few whose stamps move get an alias that only reads follow, since a write about the old ID would have another send key.
Stamps are now moved apart across the whole network, in the old order, and never onto another message's old stamp and `seq`. Any other ID of that time is put to its own home, as [after a rollback](K6.md), and gets a `reset` unless that has it.
A cursor of state is never earlier than the import. A wide stream's id has a digest of its homes, in a form that a peer of 0.9.0 reads as nothing.
For an id without one, the peer asks the homes whether an import came after its oldest level, which costs one read of each.

| option | why not |
| --- | --- |
| Begin the new network in a new epoch, so that everything is reset | No ID could be kept, and `before` has no way to tell of a reset |
| Keep each old ID as `first_id` | Only posts have one, a recovery may have used it, and it costs 16 bytes a message |
| Take the message with the same `seq` and millisecond | In a history with whole seconds, that mistakes other channels' new IDs |

**Why a channel's cursor goes on.** The plan had been a `reset` for every cursor. One goes on only if the imported message at its `seq` has its epoch, which is 0, and its millisecond. The import keeps every `seq` and refuses a gap, so the reader has had
exactly the messages up to there, unless the old network had two messages with one `seq` in one millisecond. That is the test that a cursor passes within one network. A `reset` is not possible either, since a new reader's cursor has the same bytes.
The reader does hold old IDs, which later deletions do not name, so the procedure has it rewrite them from the table.

**Cost.** A read after another channel's imported ID asks that ID's home first. Where that channel's message has expired under a prefix's retention, the reader gets a `reset` that it did not need.

**Renumbered files.** If lines are taken out of an export or added, an old cursor can name another message of the same millisecond. The command now refuses a file whose IDs show that, and says what to do
(`TestARenumberedExportIsRefusedIfAnOldCursorWouldNameAnotherMessage`). That costs an operator whose clients keep no cursors one more edit, to change the IDs.

**Limits.** A file does not say when a line that was taken out had been saved, and one without its IDs says nothing. The same file then comes from a network in which an old cursor is right, and from one in which it skips a message.
Moving each renumbered message by a millisecond would reset that cursor, and break the promise that an import keeps times. `TestAnOldCursorNamesNoOtherMessageOfARenumberedExport` is expected to fail.
A peer of 0.9.0 itself checks no wide stream's id, and no new release changes what it does with one. So upgrade the peers before a move.

**Tests.** `TestAnIDFromBeforeAnImportGivesTheRightAnswerAResetOrAnError`, `TestPlacesThatOnlyTheOldNetworkCanReadAreRefusedAfterAMove`, `TestAWideStreamsIDOfRelease090IsResetAfterAMoveAndOnlyThen` and `TestACursorAtTheLastMessageThatExpiredBeforeAnImportGoesOn` failed first.
`TestAMarkerFromBeforeAnImportCountsRightOrIsReset` passed before too. `import.test.ts` has the TypeScript client, which needed no change.

**Cost of the refusal.** A model-run tester found that it also meets the repeat of such an import that 0.11.1 had begun, so that the network stays closed. The earlier command finishes it against new bridges.
The changelog has that step, and no code was added for it.
