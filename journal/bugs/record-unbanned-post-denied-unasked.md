# A revoked user whom the backend had let back in had a post denied

**State:** fixed

**Found** by a model-run tester. The Go peer denied the post at once, without a call of the backend.

**Cause.** It went by a failure of the backend that could be 30 s old.

**Fix.** A post under a revocation, in one channel or in all, waits for a call of the backend as one of a locked-out peer does.

**Cost.** Such a denial takes up to 1 s more, or 3 s if the backend hangs.

**Tests.** `TestARevokedPeerAsksItsBackendBeforeItDeniesAPost`.
