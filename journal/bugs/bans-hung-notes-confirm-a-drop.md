# A drop was confirmed by a bridge whose notes hung, and one lost disk undid it

**State:** fixed

**Found** by a model-run tester. Two of five bridges were paused, and an issuer was dropped while a third bridge's notes hung. The command succeeded.
That bridge then lost its data folder, and came back in reach of only the two that had been paused. The dropped issuer's user posted and read there.

**Cause.** A bridge [waits only 3 s](leads-dropped-issuer-outlasts-hung-notes.md) for its notes, and the command then counted it toward its majority. Without its data folder, a bridge takes the map in its notes for the newest that it had.

**Fix.** A bridge tells a command when its notes still wait for the map. The command names it and does not count it, and `network publish` fails until the notes have the map.

**Cost.** A command fails if it needs such a bridge for its majority, though the change is in effect wherever it has reached. The answer to an inspection has a new field, which older commands ignore.

**What is left.** A bridge whose notes fail with an error still counts, as it did in earlier releases.

**Test.** `TestABridgeWhoseNotesHangDoesNotCountAsHoldingAChange`, which failed first.
