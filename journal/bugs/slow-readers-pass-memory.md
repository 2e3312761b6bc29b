# Slow readers still take a small bridge past its `--memory`

**State:** open

**Found** by model-run testers, after the fixes for [slow readers](stress-slow-readers-burst-memory.md) and [frozen subscribers](stress-frozen-subscribers-burst-memory.md). Bridges with `--memory 256MiB` went up to 18% past it.
The first tester's 600 readers of 4 KB posts last took one to 264 MiB. It can be much worse: 900 readers of 128 KiB posts took one to 321, 340 and 455 MiB in three runs, with all processes on three busy cores.

**Cause.** It has not been traced. The caches and the waiting pages are bounded, but the whole is held only by the collector's limit, which is a soft one.

**Not tried.** No further fix has been built.

**Test.** The check of this name in `test/known` is expected to fail. It runs `TestSlowReadersKeepABridgeToItsMemoryBudget` with 900 readers. No test shows the frozen subscribers' case.
