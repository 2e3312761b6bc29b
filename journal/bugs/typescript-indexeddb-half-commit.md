# A failed IndexedDB write could commit its first changes

**State:** fixed

**Found** by a model-run review. No call of the client is known to have triggered it.

**Cause.** A request that fails aborts its transaction, but one that throws at once does not. The requests before it then committed, although `write` had rejected.

**Fix.** Every transaction that writes goes through one function, which aborts it on any error.

**Test.** "a write whose request throws applies none of its changes" in `witness.test.ts`, in Chromium.
