# One stranded bridge's word ended a peer that the others would have admitted

**State:** fixed

**Found** by a model-run tester. One of three bridges missed an issuer's drop, and the dropped key revoked ten users there. Their peers then started in reach of all three bridges, and four exited as denied.

**Cause.** A bridge denied a `Hello` by a pending ban, though it could tell that its map might be old. A denial is final.

**Fix.** If only pending bans put the user out, and the bridge is in touch with no shard or the peer has a newer map, it answers that it is unavailable. The user still gets nothing there, and the peer asks the others. A final ban denies as before, also beside a pending one.

**Cost.** A user whose rightful revocation is unconfirmed goes on trying until a bridge that is in touch denies them.

[Links that are already open, and bans in one channel](bans-stale-bridge-denies-an-open-link.md), were mended later.

**Test.** `TestAStrandedBridgeDeniesAHelloOnlyByAFinalBan`, which failed first.
