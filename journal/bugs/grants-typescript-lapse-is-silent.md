# TypeScript readers got no `stalled` while the grant had lapsed and the backend was down

**State:** fixed

**Found** by a model-run tester.

**Cause.** Only a bridge's answer could stall a channel, and a client without a grant has no link.

**Fix.** While no bridge takes the client for lack of a grant, its watches and subscriptions are stalled.

**Cost.** None.

**Tests.** The last two in `sdk/js/test/held-grants.test.ts`.
