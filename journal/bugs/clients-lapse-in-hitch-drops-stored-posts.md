# A hitch at a grant's end made the TypeScript client give up stored posts

**State:** fixed

**Found** by a model-run tester. A phone's link stood still for the last 2.2 s of its grant. One to four of its stored posts failed as `denied`, though the backend always granted.

**Cause.** The client judged by its own idea of network time whether a denial came from the grant's end. A beat that had waited out the hitch set that time back, and so would a step of the device's clock. The Go peer guessed too: it took any denial for final once its grant was 10 s old.

**Fix.** A bridge denies a request for one of four reasons: the grant leaves the channel out, is revoked there, has been turned down, or has ended. A client reads the first in the grant's own claims, and `Rejected` tells it of the next two, by name and ahead of the denial. What is left is the grant's end, so that needs no clock. In TypeScript only the first two can be final, for posts, history, subscriptions and watches alike. In Go, a denial of a send, read, tail or watch is not final while the peer holds a current grant that names the channel, and that no bridge has turned down.

**Cost.** The TypeScript client now has the rule for scopes too, in `access/scope.ts`.

**The other option** was a field in the denial, with the grant that was judged and the reason. It was designed and not built. Bridges of 0.8.0 would not send it, so clients would need this rule as well.

**What remains.** A new link is told of only one of the channels in which a grant is revoked. So under a grant that is revoked in some channel, and that the backend goes on repeating, TypeScript counts a denial in another channel as final in the first half of the grant's life. That field would remove this last use of the clock. Go still gives a failing backend 30 s by a timer, and ends a subscription at its second denial after the backend's answer.

**Test.** `internal/peer/renewal/testdata/denials.txt`, which both clients replay. Four of its five stories failed first in TypeScript, and two in Go. `scope.test.ts` has the scopes.
