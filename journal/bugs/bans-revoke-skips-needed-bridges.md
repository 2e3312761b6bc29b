# A revocation failed though its caller could reach every bridge

**State:** fixed

**Found** by a model-run tester. Six bridges with one shard were cut off from each other, and the operator reached them all. Sixteen of sixteen revocations failed, and their error wrongly said that two bridges of the shard had not saved them.

**Cause.** Beside a stalled shard, [all bridges but one](dropped-issuer-revokes-through-healed-holders.md) must save a revocation. The caller took it only to the shard's holders.

**Fix.** Once two holders that are out of touch have saved it, the caller takes it to every bridge. If too few answer, the error says how many are needed.

**Cost.** In that case the caller dials each bridge that has not confirmed the revocation, every 400 ms for up to 12 s.

**Test.** `TestBesideAStalledShardTheCallerTakesARevocationToBridgesWithoutSeats`, which failed first.
