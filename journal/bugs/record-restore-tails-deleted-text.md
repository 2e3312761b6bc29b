# After a restore under retention, a tail got the text of a deleted post

**State:** fixed

**Found** by a model-run tester. The post had expired by the time of the restore, and had not been swept.

**Cause.** A force saves no deletion again for an expired message, but a tail that is under way gets whatever is yet to be swept.

**Fix.** A tail gets nothing from before the cutoff at its seat's last start, force or refill, and is told `expired`. Going by the present cutoff would not do: a tail at that edge could be told `expired` at every request, and never get a message.

**Test.** `TestATailGetsNothingThatHadExpiredAtAForce`, seen failing.

**Cost.** A tail that is a whole retention behind also loses the unswept messages at a restart.
