# After a restart, cancelling the repeat of a post that may be saved answered `cancelled`

**State:** fixed

**Found** by a model-run tester.

**Cause.** The client kept the names of such posts only in memory.

**Fix.** A digest of each is stored under `doubt/`, in the write that removes the post. If that write fails, the post is removed alone, so that a full disk blocks no cancelling, and the digest goes with the next removal.
Earlier releases ignore these keys. What they have forgotten cannot be recovered.

**Cost.** 44 bytes of key and value for each of up to 10,000 posts.

**Test.** "a restart does not forget that a cancelled post may be saved" in `sdk/js/test/endings.test.ts`.
