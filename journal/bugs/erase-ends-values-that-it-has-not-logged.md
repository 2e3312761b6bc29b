# A seat that lagged during `shardline erase` erased values whose deletions were never logged

**State:** fixed

**Found by** two model-run testers. A leader was cut off for 22 s in an erasure, and then led again. The command succeeded, and the other two
bridges went on serving the user's state. In another run, one bridge lost entries that had been written during the erasure.

**Cause.** An erasure is noted before its deletions. A lagging seat took the note as the end of every value that it reached, and a leader took an erased value for a deleted one.

**Fix.** In a running seat, an erasure of its own epoch ends nothing, as was already so for posts. Each logged deletion of a value adds a clearing instead,
which reaches the earlier values that such a copy has. The command skips a value only if the index has a later record for it.
A seat that does lack such a value, after 0.9.0 or after a time without its seat, has the leader log the deletion.

**A first fix went too far.** It spared former seats too. A model-run tester showed that the losing side of rival forces then kept an erased user's value for good,
since it has the erasure's epoch number, and values that the erasing side never had.

**Cost.** One more lasting tombstone for each erased entry, and an erasure waits for the index of the logs that its user wrote to.

**Tests.** `TestAnUnfinishedErasureEndsOnlyTheValuesWhoseDeletionsAreLogged`, `TestAFormerSeatKeepsNoErasedUsersValueAndHasItsDeletionLoggedIfItReturns`,
`TestAnErasureDeletesAValueThatItsLeaderHasOnlyErasedInPlace`.
