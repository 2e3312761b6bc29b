# Two bad renewals with no link cost a Go peer its good grant

**State:** fixed

**Found** by a model-run tester. Its watch ended and its posts were denied, with time left on the earlier grant.

**Cause.** A renewal that no bridge had seen displaced the one earlier grant.

**Fix.** The peer keeps three earlier grants, and the last one that a bridge has accepted is always among them. A grant counts as accepted when a bridge answers a later ping without having turned it down.

**Not taken.** To keep only the accepted grant would lose a good renewal that came between it and a bad one.

**Cost.** After a refusal a Hello can carry two more grants.

**Tests.** `TestBadRenewalsThatNoBridgeHasSeenCostNoGoodGrant`.
