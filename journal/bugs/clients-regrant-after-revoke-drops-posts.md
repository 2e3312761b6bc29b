# After a revocation, clients dropped posts although the backend granted at every call

**State:** partly fixed

**Found** by a model-run tester of the clients, in TypeScript. A revocation early in a second cost about five posts, reported as `denied`, and often the subscription. The Go peer turned out to have the fault too, and lost ten of the test's posts.

**Cause.** `iat` has whole seconds, so a grant of the revocation's own second is void. Both clients asked at once, and took that void grant for the backend's no.

**Fix,** in TypeScript. A revoked grant is no verdict if it was asked for within 2 s of the news of the revocation, so the client asks again. The 2 s begin once for a run of void grants. They end sooner for a grant that the backend has repeated for 2 s, since that backend is not dating its grants by the clock. A failed call and a grant that leaves the channel out count at once, as before. Bridges are unchanged.
The first TypeScript version began the 2 s anew only when a bridge withdrew a grant that it had taken, and so missed a second revocation that a client learns of as it dials. A welcome now ends the run too.

**Cost.** If the backend's new grants stay void, `denied` comes up to about 3 s later. Backends whose clocks are over a second behind the revocation's can still cause a denial.

**Go had the same fix, and it was taken back.** It [delayed a subscription's denial](last-go-void-grants-end-stream-late.md). And after a bridge's kill, a revoked user's post ended unknown after 12 s where it had been denied:
`TestABanStopsPostsReadsAndDeliveriesWhileABridgeFails/killed` failed in 9 of 28 runs with it, and in none of 28 without. It then failed once without the fix too, within 41 ms. By reading, the test's post queues behind one that the kill has put in doubt, as promise 4 allows, and the fix held that one for 12 s. The test now posts to another channel, which no second reader has checked. So a Go peer's posts can still be denied in the rest of a revocation's second.

**Test.** The first case of `regrant.test.ts` fails without the fix, and the second bounds the wait. `TestARevocationCostsNothingIfTheBackendGoesOnGranting` shows the Go peer's fault, and is expected to fail.
