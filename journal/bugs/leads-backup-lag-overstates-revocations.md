# A following backup lacked a revocation that its lag covered

**State:** fixed

**Found** by a model-run tester, who killed the backup just after a round and restored from it. A user who had been revoked some milliseconds before that round could post.

**Cause.** Revocations and maps went to the backup every 250 ms, and a round did not wait for that.

**Fix.** Each round sends them after the quorum has confirmed the seat, and ahead of its own end. Sending them at the round's start would not do, since this bridge may not be one of those that saved the revocation.

**Test.** `TestABackupsRoundBringsTheRevocationsAndMapsFromBeforeIt`, whose part about revocations failed first.
