# A read of state about a recovered post's first ID was whole and empty

**State:** fixed

**Found by** a model-run tester, whose bot kept the ID from its acknowledgment, wrote an edit about it after a recovery, and read that back.

**Cause.** Writes and deletions followed a message's aliases, and reads did not.

**Fix.** A read finds the message as a write does, and answers under the ID that it was given. If a query has both, it answers under the present one.

**Cost.** In a shard that has been forced or imported, one more lookup for each message of a read.

**Test.** `TestAReadFindsTheEntriesOfARecoveredMessageByItsFirstID`.
