# A change is confirmed by a bridge whose read-only notes keep an older map

**State:** open

**Found** by reading, while [failing notes](bans-hung-notes-confirm-a-drop.md) were mended. A bridge whose notes cannot be written at its start warns of that and never writes them, but still reads them.
A test shows that it does not report them as behind. By reading, it would vouch for their older map after losing its data folder.

**Cause.** Only a write that was tried can hang or fail.

**Why it is open.** No fix has been tried, for lack of time. The bridge could be left out of the count, as the test expects, though that could fail every change where all notes are read-only. Or it could stop vouching by those notes.

**Test.** `TestReadOnlyNotesWithAnOlderMapCountAsBehind` is expected to fail.
