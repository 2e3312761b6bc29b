# TypeScript readers got no `stalled` while the grant had lapsed and the backend was down

**State:** partly fixed

**Found** by a model-run tester.

**Cause.** Only a bridge's answer could stall a channel, and a client without a grant has no link.

**Fix.** While no bridge takes the client for lack of a grant, its watches are stalled. Subscriptions are still silent: `Subscriptions.tick` has yet to pass `Grants.stall` to them.

**Cost.** None.

**Tests.** The last two in `sdk/js/test/held-grants.test.ts`. The one for a subscription is expected to fail.
