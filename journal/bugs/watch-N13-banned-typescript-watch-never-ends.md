# A banned TypeScript user's watch never ended

**State:** fixed

**Found** by a model-run tester. After a revocation, with a backend that threw, the watch gave one `stalled` and no `ended`. A Go peer ended it.

**Cause.** Only the outbox knew that a backend which gives a banned user nothing has said no. History requests had the same fault, and ran out of time.

**Fix.** That rule is now in `Appeal`, for posts, history and watches, and for a ban in one channel or all. Subscriptions go on waiting, as documented.

**Cost.** None.

**Test.** "the watch and the history of a user who is banned" in `revoked.test.ts`, which failed first.
