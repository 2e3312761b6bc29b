# A bridge that has missed a drop honours that issuer's revocations

**State:** a limit

**Found** by a model-run tester. Such a bridge keeps the user out until it gets the map, and then lets the user in again.

**Cause.** The bridge cannot tell two histories apart. In both it is cut off, and is given a revocation that a listed issuer has signed. In one the issuer has been dropped meanwhile. In the other it has not, and the revocation must hold wherever it reaches.

That argument covers only this bridge keeping the user out. It does not excuse a final denial, which is mended [for new links](bans-one-stale-bridge-denies-for-all.md) and [for open ones](bans-stale-bridge-denies-an-open-link.md).

We first held that such a revocation could not be made to last, and a tester showed that it could [in a network that had grown](bans-dropped-issuer-lasts-after-growth.md). It also could if a former holder had [lost its map](bans-dropped-issuer-lasts-through-forgetful-holder.md).

**The argument in full.** Let bridge C hear from no other bridge, and let a guest give it a revocation of Ada that issuer K has signed. Ada then dials C with a grant from another issuer.

1. K is still trusted. Promise 15 wants Ada stopped within 2 s, and the caller has taken the revocation to C because C is cut off.
2. The other side has dropped K. Ada should be let in.

C has had the same frames at the same times in both, so it gives the same answer in both. These ways out were weighed:

- **Let her in until the revocation is confirmed.** That fails the first history, and a leak is worse than a wait.
- **Leases on issuers.** A cut-off bridge would stop trusting K, or a drop would have to wait for every bridge. The first is the option above, and the second lets one dead bridge keep a leaked key alive.
- **Ada brings the map.** If she has it, the histories do differ, and a peer that C admits does hand it over. But she need not have it, and C would be of no use to her: a bridge that reaches any bridge with the drop gets the drop first, so C reaches no quorum that has it.

So the answer that is safe in both is "unavailable", which is what C gives. Ada is not denied, goes to the other bridges, and is let in at C too once it has the map.

**Test.** `TestABridgeThatHasMissedADropKeepsAUserOutOnlyUntilItHasTheMap` checks that, in place of one that was expected to fail.

**A second reader,** a model, agrees. The bridge has the same frames in both histories, and one of them needs the user kept out. Its answer is "unavailable", which is true, so this costs only time.
