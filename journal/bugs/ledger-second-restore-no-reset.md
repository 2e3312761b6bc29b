# After a second restore from a later backup, a reader kept lost messages and never got saved ones

**State:** fixed

**Found** by a model-run tester who checked the clients' record against the promises.

**Cause.** For another shard's ID, a home cut at the end of the survivor's epoch. It did not notice that it had skipped an epoch, which began from an older backup and which the reader had followed.

**Fix.** If the force that covers the ID's time skipped an epoch, the reset goes to the channel's start, as it does for the shard's own IDs.

**Cost.** A force that is repeated before its epoch has begun now resets such readers to the start too ([K8](K8.md)).

**Test.** `TestAnotherHomesIDFromAnEpochThatTheShardSkippedIsResetToTheStart`.
