# An issuer's lead was not stored if it was seen just before a five-minute period ended

**State:** fixed

**Found** by `TestABackendsLeadOutlastsARestartOfEveryBridge`, in the one of 20 runs that began in a period's last second. After a restart of every bridge, a revocation then ended too early for that issuer's grants.

**Cause.** Only the present period's lead was noted, and notes are made some time after a grant is seen.

**Fix.** The last period's is noted too.

**Test.** `TestALeadThatWasSeenInAPeriodsLastMomentIsNoted`, seen failing first.
