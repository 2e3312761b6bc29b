# In TypeScript, screenfuls that queue on a slow link fail while pages arrive

**State:** fixed

**Found** by a model-run developer who looked for [the Go peer's mistake](delivery-reads-fail-behind-pages.md) in the client. In the model, some of 40 calls at 512 kbit/s failed after 12 s.

**Cause.** A call that waited for one of the 15 places took no notice of its link. And only a frame that came in parts was a sign of progress, so small pages were none.

**Fix.** Every page is such a sign, also for a call that waits for a place. My first form also let other calls' pages hide that a call's home was late, which `reads.test.ts` caught.

**Cost.** Calls get places in the order in which they were made, so a screenful behind 15 long calls waits for one of them, where it failed. Taking turns would fetch again up to 4 MiB at each turn.

**Test.** "screenfuls that queue" in `slow-reads.test.ts`, which failed first, and "calls that wait for a place fail in time".
