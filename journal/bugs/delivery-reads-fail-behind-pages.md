# Coming back online over a slow link, most screenfuls fail

**State:** open

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** A read's first answer queues behind other reads' pages, and the peer waits a fixed 3 s for it although bytes are arriving.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run delivery-reads-fail-behind-pages`, which is expected to fail.
