# A dropped issuer could revoke a user through holders that healing had replaced

**State:** fixed

**Found** by a model-run tester, by reading, and then reproduced on five running bridges. Two holders were cut off in turn, and healing gave their seats away. The issuer was then dropped.
Its key revoked a user at the two former holders. The call failed, but once the cut had ended, the present holders refused the user too.

**Cause.** A bridge makes a ban [final](dropped-issuer-revokes-through-stale-bridge.md) when it has receipts from two holders of each shard, and it went by the holders that it last knew.
The confirmation of a revocation already allowed for a healing that nobody in reach has heard of, but this step did not.

**Fix.** Both steps use one rule. Holders that no seat in touch with a quorum has named count only if at most one bridge of the map has not signed, since any two could be running the shard.

**What failed.** The first fix asked only for most of all the bridges. With seven, two former holders and two emptied spares that had all missed the drop still made a ban final.

**Cost.** While no seat of some shard is in touch with a quorum, a revocation is not confirmed if two bridges are out of reach. It still holds wherever it has reached.

**What is left.** This rule overlooked bridges that were added after the judge's map, which needed [a fix of its own](bans-dropped-issuer-lasts-after-growth.md). [One case](bans-dropped-issuer-lasts-through-forgetful-holder.md) of that needed another. A bridge that has missed the drop also [honours the pending ban](dropped-issuer-revokes-at-bridge-without-map.md) until it gets the map.

**Test.** `TestADroppedIssuerRevokesNobodyThroughHoldersThatWereHealedAway` and `TestADroppedIssuerRevokesNobodyThoughMostBridgesHaveMissedTheDrop`, which both failed first.
