# A dropped issuer could revoke a user through holders that healing had replaced

**State:** fixed

**Found** by a model-run tester, by reading, and then reproduced on five running bridges. Two holders were cut off in turn, and healing gave their seats away. The issuer was then dropped.
Its key revoked a user at the two former holders. The call failed, but once the cut had ended, the present holders refused the user too.

**Cause.** A bridge makes a ban [final](dropped-issuer-revokes-through-stale-bridge.md) when it has receipts from two holders of each shard, and it went by the holders that it last knew.
The confirmation of a revocation already allowed for a healing that nobody in reach has heard of, but this step did not.

**Fix.** Both steps use one rule. Holders that no seat in touch with a quorum has named count only together with most of all the bridges.

**Cost.** A caller that carries a revocation across a cut between the bridges must reach most of them.

**What is left.** The dropped key can still do it if most of all the bridges have missed the drop, with two former holders of every shard among them. `network set` says how many bridges have taken its change.

**Test.** `TestADroppedIssuerRevokesNobodyThroughHoldersThatWereHealedAway`, which failed first.
