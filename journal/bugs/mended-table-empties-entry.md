# A force whose survivor mended a bad block from a later copy left an entry empty

**State:** fixed

**Found by** a model-run tester, after a restore in which one byte of a value was damaged. A third seat had that value.

**Cause.** The survivor took the first record that fitted its chain. That had been erased for a later write, which the restored history lacked.

**Fix.** Before it begins the epoch, a survivor [borrows every value that it lacks](../missing-values.md), whatever the reason. If no bridge has one, it is reported as lost.

**Cost.** One more pass through the state logs in each force.

**Tests.** `TestASurvivorBorrowsOnlyTheValuesThatHaveNotEnded`, `TestAForceFromAHarmedSurvivorKeepsTheValuesThatAnotherSeatHas`.
