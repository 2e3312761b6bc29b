# A force that was given up took its erasures with it

**State:** fixed

**Found** by a model-run tester of the operator's fixes.

**Cause.** `reconcile --keep` took the folder's epoch back, and left the notes of erasures at the higher one. The next force used that number again, so they never fell due.

**Fix.** Giving a force up marks that shard's notes as undone, and those are repeated.

**Cost.** An optional field in the file of erasures.

**Test.** `TestAnErasureOfAnEpochThatIsGivenUpIsRepeated`, which failed first. The find holds.

**Since then.** That test went in a8dfc1a6, when [one set of deletions](../deletions.md) replaced this code. See `TestAnErasureOfAnEpochThatWasGivenUpStillCounts`.
