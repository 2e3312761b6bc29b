# A Go send with `Behind` could overtake the retry of one that was denied

**State:** fixed

The audit's `grants` found it with seed 9301. A peer was repeating 21 posts in a pipeline as its grant came back. The first 16 were still denied, and the last five were saved, ahead of the others' retries.

**Cause.** `Behind` covered only sends that were refused or ended unknown. But a denial passes too, once the backend grants again.

**Fix.** A send behind a denied one is now denied too.

Test: `TestASendBehindOneThatWasDeniedIsDeniedToo`, which failed before.

The TypeScript client never had this fault. It keeps a post that a lapsed grant has denied in its lane, and each later attempt names it as the post to be saved behind.
`sdk/js/test/lapse-order.test.ts` checks that.
