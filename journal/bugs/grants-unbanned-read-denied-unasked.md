# A Go or HTTP peer denied history to a user whom the backend had let back into a channel

**State:** fixed

**Found** by a model-run tester. The user was revoked in a channel, and a read was denied. The backend then granted again, and the next read was denied at once.

**Cause.** Only [posts](record-unbanned-post-denied-unasked.md) asked the backend afresh. Reads, watches, tails and subscriptions went by an answer that could be 30 s old.

**Fix.** `denialEnds` has that rule for every request. A subscription's denial that an earlier answer would settle is put off for a call too.

**What failed.** At first a denial that had been put off began a new appeal, whose answer put the next denial off, without end. It now gets one last try.

**Cost.** Such a denial takes up to 1 s more and one retry, or 3 s more if the backend hangs.

**Test.** `TestARevokedPeerAsksItsBackendBeforeItDeniesARead`.
