# A write that had failed as invalid was saved later, over a newer value

**State:** fixed

**Found** by a model-run tester. A user was at the limit of entries while her bridge froze. The write failed through the standby, she cleared an entry and wrote again, and the bridge then passed the first attempt on.

**Cause.** The Go outbox took every `INVALID` to befall the attempts that were still open. But the limit passes.

**Fix.** A leader's `INVALID` to a write is treated as a reused key is: the sender asks again until the home's committed time has passed its open attempts.

**Cost.** With an attempt lost, that failure comes about 3 s later.

**Test.** `TestAWriteAtTheLimitFailsOnlyOnceItsLostAttemptHasLapsed`.
