# After a restart of the bridges, `revoke` spared the grants of a backend whose clock was ahead

**State:** fixed

**Found** by reading the code, and then shown by the test. It is part of [K15](K15.md).

**Cause.** Only the bridge that had seen such a grant knew of the lead, and only in memory.

**Fix.** It notes a lead of a second or more as a ban of nobody, within 250 ms. So every bridge stores it and passes it on, until it ends when the memory of it would have. Release 0.4.0 keeps such a ban, which voids nothing.

**Cost.** The noted lead is rounded up to a second, for which a user who is let back in may wait longer.

**Tests.** `TestABackendsLeadOutlastsARestartOfEveryBridge`, `TestANotedLeadEndsWhenItsBridgeWouldForgetIt`.
