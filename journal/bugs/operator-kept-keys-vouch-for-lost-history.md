# A damaged survivor filled its holes with posts that an earlier force had cut off

**State:** fixed

**Found** by a model-run tester, on the real programs. A seat was ahead of a force's survivor. Later it was the only copy, had bad blocks, and was forced with `--empty` beside a bridge with the old history.
Five acknowledged posts should have been marked as lost. The cut-off posts took their places instead, and so were served twice.

**Cause.** A survivor takes another copy's record for its own if its index of send keys has that ID. [A seat that kept its posts through a force](../kept-posts.md) also kept the keys of those that it had dropped. No release had that.
But in every release, a survivor whose refill a force has cut short keeps the keys of its staged records.

**Fix.** The keeping was undone. And an ID from past the end of its epoch vouches for nothing.

**Cost.** A force [waits for a whole copy](aged-force-stalls-for-whole-refill.md), as in 0.11.1.

**Test.** `TestTheKeyOfARecordThatAForceHasDroppedVouchesForNothing` has the staged records. It failed first: the cut-off post displaced the right one, which the log still had.

**The same in a recovery from a folder.** The tester then showed that case on the real programs, with a damaged manifest too. The first fix had missed that path, which now goes by the same rule.
`TestARecoveryFromAFolderTakesNoRecordThatAForceHasDropped` failed first.
