# After a revocation and a bad renewal, a Go peer denied posts without asking its backend

**State:** fixed

**Found** by a model-run tester. The user was revoked in a channel, bridges turned the next renewal down, and then the backend granted again. Posts were denied at once. The same followed two revocations at a bridge of release 0.8.1.

**Cause.** `denialEndsSend` asked the backend only if it knew of a revocation that reached the latest grant in that channel.

**Fix.** It also asks whenever a bridge has turned any of that grant down.

**Cost.** Such a denial takes up to 1 s more, or 3 s if the backend hangs.

**Tests.** `TestABadRenewalDoesNotKeepARevokedPeerFromAskingItsBackend`.
