# A bridge that has missed a drop honours that issuer's revocations

**State:** open

**Found** by a model-run tester. Such a bridge keeps the user out until it gets the map, and then lets the user in again.

**Cause.** The bridge cannot tell two histories apart. In both it is cut off, and is given a revocation that a listed issuer has signed. In one the issuer has been dropped meanwhile. In the other it has not, and the revocation must hold wherever it reaches.

Such a revocation [cannot be made to last](dropped-issuer-revokes-through-healed-holders.md).

**Test.** `TestABridgeThatHasMissedADropHonoursNoRevocationByThatIssuer` is expected to fail.
