# A dropped issuer can revoke a user through a bridge that has missed the new map

**State:** open

**Found** by a model-run tester, by reading, and then reproduced on running bridges. One bridge was cut off while the issuer was replaced, and took a revocation that the dropped key had signed.
It still refused the user once it had the new map, and in one probe so did another bridge. This happens whether or not the bridge has restarted in the cut.

**Cause.** A bridge judges a revocation by the map that it has. The ban that it stores names no issuer, so nobody can judge it again.

| option | why not, or not yet |
| --- | --- |
| Refuse until the bridge has caught up | A force hands revocations to bridges that reach no quorum. A running bridge that is cut off counts as caught up anyway. |
| Have each ban name its issuer and its bridge's map | This could mend it. It changes what is stored, and needs a rule that keeps the bans which the key signed before it was dropped. |

**Test.** `TestADroppedIssuerRevokesNobodyThroughABridgeThatWasAway`, which is expected to fail.
