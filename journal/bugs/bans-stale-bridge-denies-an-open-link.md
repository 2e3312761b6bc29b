# A stranded bridge denied an open link by a pending ban

**State:** fixed

**Found** by reading, while [the same mistake in a `Hello`](bans-one-stale-bridge-denies-for-all.md) was mended, and then shown in a test. A user is connected to a stranded bridge when that takes a revocation whose issuer may have been dropped.
The bridge told the peer that its grant was revoked, though other bridges might have served it. A pending ban in one channel gave a denial too, also on a new link.

**Cause.** The roster treated pending and final bans alike, whether or not the bridge's map might be old.

**Fix.** One rule, `Rights.LosesToPending`, serves a new link, a new ban and an added grant. A bridge that is in touch with no shard closes the link as unavailable if only a pending ban takes something from the user. A final ban denies as before, and a user who has shown a later grant stays.

**Cost.** While a bridge is in touch with no shard, a user with an unconfirmed ban in one channel has no link to it. A bridge that has not yet noticed that it is cut off still denies.

**Test.** `TestAStrandedBridgeDeniesAnOpenLinkOnlyByAFinalBan`, which failed first, and `TestAStrandedRosterSendsAwayOnlyThoseWhomAPendingBanWouldDeny`.
