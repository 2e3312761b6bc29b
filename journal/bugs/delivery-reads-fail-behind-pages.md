# Coming back online over a slow link, most screenfuls fail

**State:** fixed

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** The waits for spans and pages were fixed, and so was a call's patience. A read was cancelled behind pages that were still arriving, and asked for again behind those.

**Fix.** [The same](delivery-slow-link-catch-up-never-ends.md). The wait for one of the peer's places does not count either while pages arrive.

**Cost.** None beyond that.

**Test.** `TestScreenfulsThatQueueOnASlowLinkAllArrive`, which failed first. The find's 20 screenfuls come in 28.5 s.
