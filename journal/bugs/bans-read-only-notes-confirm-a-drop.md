# A change is confirmed by a bridge whose read-only notes keep an older map

**State:** fixed

**Found** by reading, while [failing notes](bans-hung-notes-confirm-a-drop.md) were mended. A bridge whose notes cannot be written at its start warns of that and never writes them, but still reads them.
A command counted it toward a change all the same. By reading, it does not vouch for the older map while its notes stay read-only. It does if it loses its data folder and they are writable again at its next start.

**Cause.** Only a write that was tried can hang or fail.

**Fix.** A bridge tells a command if its read-only notes have a map. The command then needs its quorum without that bridge, for each such bridge in turn, since a change must outlast one lost disk. Otherwise it fails and names the bridge. The change is in effect wherever it has reached.

**Options.** The first test wanted such notes to count as behind. That would have failed every change, and `network publish`, in a network whose notes are all read-only.

**Cost.** With one of three bridges down and such notes at another, a change takes effect but its command fails. The answer to an inspection has a new field, which older commands ignore.

**Test.** `TestAChangeDoesNotRestOnABridgeWhoseReadOnlyNotesKeepAnOlderMap`, which failed first.
