# A locked-out peer denied every call after `AddGrant` had taken a good grant

**State:** fixed

**Found** by a model-run tester. Until the next link was up, each call ended at once with the old grant's refusal.

**Cause.** The peer repeated the bridges' last refusal, whatever grants it had got since.

**Fix.** Bridges name each grant that they turn down. A refusal stands only while no added grant is both unexpired and unnamed.

**Cost.** None.

**Test.** `TestAnAddedGrantEndsALockOutAtOnce`, which failed first.
