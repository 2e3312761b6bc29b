# A dropped issuer's revocation lasted if the network had grown while a holder was cut off

**State:** fixed

**Found** by a model-run tester. One of three bridges was cut off, two were added, and healing replaced that bridge and then a second. An issuer was dropped, and its key revoked a user at the two former holders.
The call failed, but the user was denied even after all five had the drop.

**Cause.** The receipts of holders that are out of touch count if [at most one bridge has not signed](dropped-issuer-revokes-through-healed-holders.md). The first bridge counted in its own map of three, though the second knew of five.

**Fix.** A bridge that is out of touch with any shard also signs the names of its map's bridges, so its receipt counts only where those match. A holder that helped to seat a new bridge knows of that bridge.
The names are in the signature because the caller could strip an added field. Bridges that are in touch sign as before.

**Cost.** A bridge of 0.8.1, or one with another list of bridges, cannot count such a receipt. While a shard is stalled or cut off, a revocation can therefore stay unconfirmed until the bridges agree or the cut ends. It still holds wherever it has reached.

**What is left.** A former holder that [forgets the new bridges](bans-dropped-issuer-lasts-through-forgetful-holder.md) has an entry of its own. A ban that has already become final names no issuer and cannot be told from a rightful one, so its user needs a later grant.

**Test.** `TestADroppedIssuerRevokesNobodyThroughAHolderThatMissedNewBridges`, which fails without the fix.
