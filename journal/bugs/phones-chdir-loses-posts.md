# A FileStorage opened by a relative path lost posts after `chdir`, and overwrote another storage

**State:** fixed

**Found** by a model-run tester of phones. After `process.chdir` and 1 MB of writes, one user's log replaced another's, and 9 of 20 returned posts were gone.

**Cause.** The folder's path was resolved anew at each change of head.

**Fix.** `open` resolves the path once, links included, since a link such as `current` moves in the same way. It also syncs the parents of the folders that it makes. The Go peer had the same mistake: it wrote `network.json` into the new directory.

**Cost.** One sync for each new folder.

**Test.** `folder.test.ts`, "a storage stays where it was opened when the … changes", and `TestAPeersFolderStaysWhereItWasOpened`. The parents' sync has no test: ext4 does not show its lack.
