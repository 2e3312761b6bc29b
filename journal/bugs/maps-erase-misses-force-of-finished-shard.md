# `erase` succeeded though a shard that it had finished was forced meanwhile

**State:** fixed

**Found** by a model-run tester of the fix for [a force in mid-erasure](record-erase-across-force-keeps-text.md), which had missed this case.

**Cause.** `erase` notes its order at the end, so the force found nothing to repeat, and `erase` did not look at the epochs again.

**Fix.** After noting the order it asks the bridges for their map, and repeats what is due. A later force finds the note.

**Cost.** One more survey.

**Test.** `TestAnErasureIsRepeatedInAShardThatIsForcedWhileItWaitsForAnother`, which failed first. The find holds.

**Since then.** That test went in a8dfc1a6, when [one set of deletions](../deletions.md) replaced this code.
