# A channel that was added on a deaf bridge got no event for 35 s

**State:** fixed

**Found** by a model-run tester. The bridge's beats still arrived, so the TypeScript client stayed with it. The Go peer did the same.

**Cause.** Only reads and uploads tested a bridge that left them waiting.

**Fix.** A watch's request that needs an answer now has the bridge pinged by the same rule as a read, until the bridge names its serial.

**Cost.** Up to two pings for a first head that is over half a second late.

**Tests.** `TestAWatchLeavesABridgeThatIsDeafToIt` and "a channel that is added while the bridge is deaf" in `watch.test.ts`. Both failed first.
