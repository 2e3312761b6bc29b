# A renewal that named no user cost a TypeScript client its good grant

**State:** fixed

**Found** by a model-run tester. A renewal had no `sub`, or a number for one, and then the backend failed. After a reconnection the client stayed out, with an hour of its earlier grant left.

**Cause.** `StandIns.replace` took the different `sub` for a change of user, and dropped the earlier grants.

**Fix.** It no longer compares users. `Owner` lets no other user's grant get that far.

**Cost.** None.

**Tests.** "keeps her grant through a renewal" in `sdk/js/test/held-grants.test.ts`.
