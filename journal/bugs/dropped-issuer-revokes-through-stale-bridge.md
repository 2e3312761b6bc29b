# A dropped issuer can revoke a user through a bridge that has missed the new map

**State:** fixed

**Found** by a model-run tester, by reading, and then reproduced on running bridges. One bridge was cut off while the issuer was replaced, and took a revocation that the dropped key had signed.
It still refused the user once it had the new map, and in one probe so did another bridge. This happens whether or not the bridge has restarted in the cut.

**Cause.** A bridge judged a revocation by the map that it had, and the ban that it stored was final. Other bridges took it on that one bridge's word.

**Harm.** The user is shut out, and nobody is let in. The bridge refuses a revocation that is dated over five minutes ahead of its clock.
If that clock is right, a grant that is issued over five minutes after the bridge has got the new map therefore lets the user back in.
In a probe with a revocation for any clock, dated 4 min 59 s ahead, all three bridges admitted such a grant.

**Why naming the issuer is not enough.** A revocation that was confirmed must outlast its issuer's drop. Take a shard of bridges A, B and C, and two histories.

1. B and C save a revocation under the old map, so it is confirmed, and A misses it. The issuer is then dropped.
2. The issuer is dropped while C is cut off. C then saves the same revocation under the old map.

In both, A has the new map when C brings it the same ban, with the same issuer and map version. A must keep it in the first, and not in the second.
Only B knows which happened, and nobody does if B has lost its disk. So the difference has to be recorded before the call is confirmed.

These options were weighed by reading the code, and the last was built.

| option | why not |
| --- | --- |
| Refuse until the bridge has caught up | A force hands revocations to bridges that reach no quorum, and so does a caller who reaches both sides of a cut. A running bridge that is cut off counts as caught up anyway. |
| Have each ban name its issuer and its bridge's map | The two histories give the same ban. |
| Date the drop in the map, and void the bans that were taken later | A map can be signed long before bridges have it, and the operator's clock can be behind. Either would void a confirmed revocation and let its user back in. |
| List in the map the bans that stay | It misses one that is confirmed between the making of the list and the map's arrival. |
| Ask every shard first, and ban only if all still trust the issuer | It stores nothing new, but then nobody could be put out anywhere while one shard is down. |
| Revoke in two rounds | Chosen. |

**Fix.** A ban is at first *pending*. It names its issuer, and counts at a bridge only while that bridge trusts the issuer. A bridge that saves it, and trusts the issuer, signs a receipt.
A bridge that has receipts from two holders of each shard adds the *final* ban, which names no issuer, like those of earlier releases.
The call is confirmed when two holders of each shard have saved the final one. After two holders of any shard have the drop, no first round can succeed.

- The receipts are signed because a caller carries them across a cut, and may be the holder of the dropped key.
- The revocations that a force repeats come with a receipt by the network's key, so they need no quorum.
- Bridges keep and exchange a pending ban that has lapsed, and only pass over it when they judge a grant. Their sets therefore agree whatever their maps are.
- A ban of one date is derived only from a final ban for any clock.
- Open links are judged again when the issuers change. The Go client forgets a pending ban whose issuer its map lacks. The TypeScript client shows every new grant anyway.

**Cost.** A revocation takes two rounds of writes and two lines in the file. One whose call has failed may end with its issuer, so it must be repeated, as its error says.

**Test.** `TestADroppedIssuerRevokesNobodyThroughABridgeThatWasAway`, and the other tests in its file.
