# A bad renewal that was first shown in a Hello ended every watch

**State:** fixed

**Found** by a model-run tester. The watches were denied, and posts were saved moments later under the earlier grant.

**Cause.** The backend repeated the bad grant before the dial with the earlier one was answered. Only added grants kept that refusal from being final.

**Fix.** A refusal is not final while any other grant that the peer shows has yet to be turned down.

**Cost.** A denial can take one more dial.

**Tests.** `TestBadRenewalsThatNoBridgeHasSeenCostNoGoodGrant`, with a cached grant.
