# One death stalls a shard while another seat changes hands

**State:** open

**Found** by a model-run reader, and shown in the simulator. The leader logs the Vacate of a seat that is moving, and the third holder dies. A minute later the shard has no leader. It goes on once that holder returns.

**Cause.** A Vacate acts once it is logged, so the leader no longer counts the leaving holder, and cannot commit without the third.

**What was tried.** No fix was written. Counting the leaving holder again is the model's flaw `vacatedStillCounts`, so a fix needs a new rule, which the model must pass first.

**Test.** `TestAShardOutlivesADeathWhileAnotherSeatChangesHands` is expected to fail.
