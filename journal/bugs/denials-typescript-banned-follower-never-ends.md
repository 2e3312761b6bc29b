# A banned user's TypeScript follower of state never ended

**State:** fixed

**Found** by a model-run tester. It had no event after 30 s, and `state()` said `unavailable`.

**Cause.** No bridge admits such a user, so no request brings the denial. Reads of state did not ask `Appeal.shutOut`.

**Fix.** They do, and so do presence and signals.

**Cost.** None.

**Test.** `sdk/js/test/denial-cases.test.ts`, the case `a-ban`.
