# Three revocations a second apart cost a TypeScript client its posts, though the backend grants at every call

**State:** fixed

**Found** by a model-run tester of [the fix for one revocation](clients-regrant-after-revoke-drops-posts.md), in 9 of 11 rounds. 13 or 14 posts failed as `denied`, and none of them was saved. With a backend's clock 0.9 s behind, two revocations did it once in each client.

**Cause.** The 2 s in which a void grant is no verdict begin once for a run of void grants.

**Fix.** A rejection carries the revocation's time, and the client goes by whether the backend's dates move. See [the journal](../revocations.md#telling-a-backends-yes-from-its-no).

**Test.** "revocations in a row cost no post and no subscription" in `regrant.test.ts`.
