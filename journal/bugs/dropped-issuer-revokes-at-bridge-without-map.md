# A bridge that has missed a drop honours that issuer's revocations

**State:** open

**Found** by a model-run tester. Such a bridge keeps the user out until it gets the map, and then lets the user in again.

**Cause.** The bridge cannot tell two histories apart. In both it is cut off, and is given a revocation that a listed issuer has signed. In one the issuer has been dropped meanwhile. In the other it has not, and the revocation must hold wherever it reaches.

That argument covers only this bridge keeping the user out. It does not excuse a final denial, which is mended [for new links](bans-one-stale-bridge-denies-for-all.md) and [for open ones](bans-stale-bridge-denies-an-open-link.md).

We first held that such a revocation could not be made to last, and a tester showed that it could [in a network that had grown](bans-dropped-issuer-lasts-after-growth.md). It also could if a former holder had [lost its map](bans-dropped-issuer-lasts-through-forgetful-holder.md).

**Test.** `TestABridgeThatHasMissedADropHonoursNoRevocationByThatIssuer` is expected to fail.
