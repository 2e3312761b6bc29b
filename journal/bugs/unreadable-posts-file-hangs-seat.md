# One unreadable file of stranded posts stopped a seat for good

**State:** fixed

**Found** by a model-run tester. At its next lost election the seat waited for ever, and one more death stalled the shard.

**Cause.** A failed read failed the load, and so every `Add`, for which the log's writer waits.

**Fix.** The other files are loaded, added to and purged. Every other call still fails with the file's name, and the shard counts as unsifted.

**Cost.** The shard counts as unsifted for as long as the file cannot be read. Nothing was measured.

**Test.** `TestAFileThatCannotBeReadHoldsUpNeitherAnAdditionNorAPurge`.
