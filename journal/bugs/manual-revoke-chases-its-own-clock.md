# Beside a stalled shard, `shardline revoke` took 30 s, and voided grants issued after it began

**State:** fixed

**Found** by a model-run tester. It had voided grants from up to 21 s after its start.

**Cause.** Each answer has the present time on the fastest backend's clock. The command took off only the time that had passed before the attempt. So a long attempt passed for a fast clock, and the command signed a later revocation.

**Fix.** It takes off all the time that has passed since the call.

**Cost.** A backend's lead is now underestimated by an answer's way back, where it was overestimated by the request's way there.

**Test.** `TestARevocationBesideAStalledShardVoidsNoLaterGrant`.
