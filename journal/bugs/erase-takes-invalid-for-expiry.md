# `erase` took any invalid deletion for a message that had expired

**State:** fixed

A model-run review found it by reading. We know of no way to meet it from the command line. The test does, with an operator's name that is too long: the text stayed, and the answer had no problem.

**Fix.** A failed deletion is excused only if its message is before the shard's cutoff.

**Test.** `TestEraseReportsADeletionThatWasInvalid`.
