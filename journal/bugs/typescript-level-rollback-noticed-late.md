# A TypeScript client noticed a rollback up to 20 s late

**State:** fixed

**Found** by a model-run tester who read the code, and then reproduced on the client's model.

**Cause.** After a failover to a busy bridge, the client puts off the read that confirms its place. Its join named only a `seq`. If a rollback and new posts had left the channel at the same length, the bridge saw nothing wrong, and the client kept the lost messages until that read.

**Fix.** A join that resumes has the chain's hash too, as a Go peer's does.

**Test:** `level-rollback.test.ts`.
