# After a revocation, clients dropped posts although the backend granted at every call

**State:** fixed

**Found** by a model-run tester of the clients, in TypeScript. A revocation early in a second cost about five posts, reported as `denied`, and often the subscription. The Go peer turned out to have the fault too, and lost ten of the test's posts.

**Cause.** `iat` has whole seconds, so a grant of the revocation's own second is void. Both clients asked at once, and took that void grant for the backend's no.

**Fix.** A rejection names its revocation, and both clients wait for as long as the backend's dates move. [The journal](../revocations.md#telling-a-backends-yes-from-its-no) has the first fix, a fixed 2 s, and why it failed.

**Cost.** If the backend repeats a grant that is under a second old, `denied` comes about a second later.

**Tests.** `regrant.test.ts`, and `TestARevocationCostsNothingIfTheBackendGoesOnGranting`, which tries one to three revocations in a row, at different moments of a second and with clocks up to 4 s behind.
