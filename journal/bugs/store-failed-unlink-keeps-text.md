# A purge counted as done though its old file could not be deleted

**State:** fixed

A model-run tester of the store suspected it by reading, and a test with one failing unlink showed it.

**Cause.** Pebble deletes a replaced file in the background, and after a failure tries again only at its next start.

**Fix.** The store remembers such files. The bridge tries again between purges, and warns while it fails.

**Test.** `TestAFileThatCouldNotBeDeletedIsTriedAgain`.
