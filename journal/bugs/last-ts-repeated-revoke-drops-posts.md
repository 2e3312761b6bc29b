# Three revocations a second apart cost a TypeScript client its posts, though the backend grants at every call

**State:** open

**Found** by a model-run tester of [the fix for one revocation](clients-regrant-after-revoke-drops-posts.md), in 9 of 11 rounds. 13 or 14 posts failed as `denied`, and none of them was saved. With a backend's clock 0.9 s behind, two revocations did it once in each client.

**Cause.** The 2 s in which a void grant is no verdict begin once for a run of void grants.

**Why it stays.** A rejection does not say which revocation caused it. So the client cannot tell such a run from a backend whose grants stay void, which must be denied. A rejection that carried the revocation's time could, and was not built.

**Test.** "revocations in a row cost posts" in `regrant.test.ts`, which is expected to fail.
