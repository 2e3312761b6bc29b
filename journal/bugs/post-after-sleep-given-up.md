# A TypeScript post that was written just after a sleep was given up as expired

**State:** fixed

**Found** by a model-run tester. It came with the fix of [post-repeated-after-its-expiry](post-repeated-after-its-expiry.md).

**How it showed.** A laptop slept for longer than a channel's retention, and its user posted before the client had given up its dead link. The post failed at once as maybe saved.

**Cause.** The attempt was dated by the steady clock, which stands still in a sleep, and its age was judged by the device's clock, which does not.

**Fix.** While those two are over 5 s apart, the outbox makes no attempt and judges no age. It pings the bridge, whose answer has the time. That replaces a narrower rule for writes to state.

**Cost.** The first post after a sleep, or after a step of the clock, waits one round trip.

**Test.** "… does not age a new post", in `sleep.test.ts`.
