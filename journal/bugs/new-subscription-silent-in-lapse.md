# A TypeScript subscription that begins while its backend is down is not told so

**State:** open

**Found** by a model-run tester. It takes a lapsed grant, and a channel with no cursor. `ready` stays pending, so promise 7 holds, but no `stalled` comes.

**Cause.** `stalled` fixes a subscription's start, which needs the network's time.

**Left.** No fix was built. Without a link the client has two estimates. The device's clock can be ahead, and would skip posts. Its steady clock stops during a sleep, which is when grants lapse, and would replay hours of history.

**Test.** "a subscription that begins while the grant has lapsed is stalled", in `held-grants.test.ts`, is expected to fail.
