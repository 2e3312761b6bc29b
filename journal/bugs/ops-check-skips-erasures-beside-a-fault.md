# `network check` repeated no erasures while anything else was at fault

**State:** fixed

**Found** by a model-run tester of the fixes to the operator's tools, on the real programs.

**Cause.** The check returned at any fault, such as a spare that was down, before it [repeated the erasures](K12.md).

**Fix.** It repeats them first, in each shard that has a leader.

**Cost.** None.

**Test.** `TestARestoreErasesAgainWhatWasErasedSinceItsBackup`.
