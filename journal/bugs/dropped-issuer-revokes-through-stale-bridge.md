# A dropped issuer can revoke a user through a bridge that has missed the new map

**State:** open

**Found** by a model-run tester, by reading, and then reproduced on running bridges. One bridge was cut off while the issuer was replaced, and took a revocation that the dropped key had signed.
It still refused the user once it had the new map, and in one probe so did another bridge. This happens whether or not the bridge has restarted in the cut.

**Cause.** A bridge judges a revocation by the map that it has, and the ban that it stores is final. Other bridges take it on that one bridge's word.

**Harm.** The user is shut out, and nobody is let in. The bridge refuses a revocation that is dated over five minutes ahead of its clock.
If that clock is right, a grant that is issued over five minutes after the bridge has got the new map therefore lets the user back in.
In a probe with a revocation for any clock, dated 4 min 59 s ahead, all three bridges admitted such a grant.

**Why naming the issuer is not enough.** A revocation that was confirmed must outlast its issuer's drop. Take a shard of bridges A, B and C, and two histories.

1. B and C save a revocation under the old map, so it is confirmed, and A misses it. The issuer is then dropped.
2. The issuer is dropped while C is cut off. C then saves the same revocation under the old map.

In both, A has the new map when C brings it the same ban, with the same issuer and map version. A must keep it in the first, and not in the second.
Only B knows which happened, and nobody does if B has lost its disk. So the difference has to be recorded before the call is confirmed.

These options were weighed by reading the code. None has been built.

| option | why not, or not yet |
| --- | --- |
| Refuse until the bridge has caught up | A force hands revocations to bridges that reach no quorum, and so does a caller who reaches both sides of a cut. A running bridge that is cut off counts as caught up anyway. |
| Have each ban name its issuer and its bridge's map | The two histories give the same ban. |
| Date the drop in the map, and void the bans that were taken later | A map can be signed long before bridges have it, and the operator's clock can be behind. Either would void a confirmed revocation and let its user back in. |
| List in the map the bans that stay | It misses one that is confirmed between the making of the list and the map's arrival. |
| Revoke in two rounds | This looks sound, and is described below. A mistake in it would let a revoked user in, which is worse than this bug, so it needs fault tests of its own first. |

**Two rounds.** A ban is at first *pending*. It names its issuer and its bridge's map, and counts until a later map lacks that issuer.
Once two holders of each shard have saved it under maps that list the issuer, a bridge adds the *settled* ban, which names none, like those that are stored today.
The call is confirmed when two holders of each shard have saved the settled one. After two holders of any shard have the drop, no first round can succeed. This also needs the following.

- Bridges must sign receipts for the first round. A caller who carries a revocation across a cut may be the holder of the dropped key, so its word cannot settle one.
- The revocations that a force repeats must be settled without a quorum, for which the network's key can vouch.
- A ban of one date, which a bridge derives from one for any clock, must end or be settled with it.
- Open links and clients must forget a pending ban that ends. Both remember the bans that they have met.
- A revocation whose call has failed could then end with its issuer. Today it holds wherever it has reached.

**Test.** `TestADroppedIssuerRevokesNobodyThroughABridgeThatWasAway`, which is expected to fail.
