# TypeScript never denied a revoked user's posts if each new grant was different and still void

**State:** fixed

**Found** by a model-run tester of [the fix for grants of a revocation's second](clients-regrant-after-revoke-drops-posts.md). It was older than that fix. The backend dated each new token by the login, and posts still waited after 25 s.

**Cause.** Each rejection counted as fresh news of a ban, which always wanted one more call of the backend.

**Fix.** A run of void grants counts from its first news. Such posts are denied after about 3 s, which is the only cost.

**Test.** "a backend whose grants all differ, and are all void, has said no" in `regrant.test.ts`, which failed first. The find's script holds. No tester has tried the fix.
