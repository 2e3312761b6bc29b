# A drop was confirmed by a bridge whose notes hung or failed, and one lost disk undid it

**State:** fixed

**Found** by a model-run tester. Two of five bridges were paused, and an issuer was dropped while a third bridge's notes hung. The command succeeded.
That bridge then lost its data folder, and came back in reach of only the two that had been paused. The dropped issuer's user posted and read there. Notes whose write failed with an error had the same result.

**Cause.** A bridge [waits only 3 s](leads-dropped-issuer-outlasts-hung-notes.md) for its notes, and only logs their errors. The command then counted it toward its majority. Without its data folder, a bridge takes the map in its notes for the newest that it had.

**Fix.** A bridge tells a command when its notes lack the map, after repeating a write that has failed. The command names it and does not count it, and `network publish` fails until the notes have the map.

**Cost.** A command fails if it needs such a bridge for its majority, though the change is in effect wherever it has reached. The answer to an inspection has a new field, which older commands ignore.

Notes that were [read-only at the start](bans-read-only-notes-confirm-a-drop.md) needed a fix of their own.

**Test.** `TestABridgeWhoseNotesHangDoesNotCountAsHoldingAChange` and `TestABridgeWhoseNotesFailDoesNotCountAsHoldingAChange`, which both failed first.
