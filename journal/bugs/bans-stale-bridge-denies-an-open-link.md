# A stranded bridge denies an open link by a pending ban

**State:** open

**Found** by reading, while [the same mistake in a `Hello`](bans-one-stale-bridge-denies-for-all.md) was mended, and then shown in a test. A user is connected to a stranded bridge when that takes a revocation whose issuer may have been dropped.
The bridge tells the peer that its grant is revoked, though other bridges might serve it. By reading, a pending ban in one channel gives a denial too.

**Cause.** The roster treats pending and final bans alike, whether or not the bridge's map may be old.

**Why it is open.** No fix has been tried, for lack of time. The bridge could close the link as unavailable, and answer requests in a banned channel likewise.

**Test.** `TestAStrandedBridgeDeniesAnOpenLinkOnlyByAFinalBan` is expected to fail.
