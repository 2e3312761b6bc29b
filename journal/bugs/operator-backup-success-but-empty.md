# `backup` printed success for a folder that the bridge then emptied

**State:** fixed

A model-run tester of the operator's tools found it. An interrupted `backup` went on inside the bridge. The repeat passed the same test for an empty
destination, and whichever came second failed and cleaned up the other's copy. Two overlapping backups did it with no fault.

The destination is now checked again under a lock on its `BACKUP` file, which also keeps a second bridge out. The copy and the revocations are put
together in `unfinished/`, which is all that a failure removes. `db/` is moved into place last, and no bridge starts from a backup without it. An order
ends with its command. The same change mends two leads: a backup that failed on its revocations, or whose seats changed meanwhile, stayed and could be restored.

Renaming a whole sibling folder was the first idea. It fails where the destination is a mount point, or its parent cannot be written.

It costs nothing. Tests: `TestOfTwoBackupsToOneFolderTheLoserLeavesTheWinnersCopy`, `TestABackupHasNoDatabaseUntilAllElseIsThere` and `TestABackupIsGivenUpWithItsCommand`.
