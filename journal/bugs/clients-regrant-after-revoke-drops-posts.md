# After a revocation, clients dropped posts although the backend granted at every call

**State:** fixed

**Found** by a model-run tester of the clients, in TypeScript. A revocation early in a second cost about five posts, reported as `denied`, and often the subscription. The Go peer turned out to have the fault too, and lost ten of the test's posts.

**Cause.** `iat` has whole seconds, so a grant of the revocation's own second is void. Both clients asked at once, and took that void grant for the backend's no.

**Fix.** A revoked grant is no verdict if it was asked for within 2 s of the news of the revocation, so the client asks again. The 2 s begin once for a run of void grants. They end sooner for a grant that the backend has repeated for 2 s, since that backend is not dating its grants by the clock. A failed call and a grant that leaves the channel out count at once, as before. Bridges are unchanged.
The first TypeScript version began the 2 s anew only when a bridge withdrew a grant that it had taken, and so missed a second revocation that a client learns of as it dials. A welcome now ends the run too. The Go peer still has that gap, but only if it was offline at the second revocation, dials within that second, and has not renewed since the grant that ended the first run.

**Cost.** If the backend's new grants stay void, `denied` comes up to about 3 s later, or [10 s for a Go subscription](last-go-void-grants-end-stream-late.md) if they all differ. Backends whose clocks are over a second behind the revocation's can still cause a denial.

**Test.** `TestARevocationCostsNothingIfTheBackendGoesOnGranting` and the first case of `regrant.test.ts`, which fail without the fix. `TestABackendWhoseNewGrantsStayVoidIsNotWaitedFor` and the second case bound the wait.
