# `network reconcile` overwrote the folder's map without `--yes`

**State:** fixed

A model-run tester of the operator's tools found it. The case in which only the folder had forked was handled before the flag was read, and the signed map was lost.

That case now needs `--yes` too, and keeps the map as `network.map.dropped`. Test: `TestFailedCommandsInOneCopyOfTheFolderDoNotUndoAReplacement`.
