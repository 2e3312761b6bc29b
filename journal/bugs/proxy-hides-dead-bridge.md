# Behind a TCP proxy, a dead bridge's seat is vacated only after 30 s

**State:** open

**Found** by a model-run tester, from a lead. A second bridge that restarts in that time stalls the shard until the first returns. Nothing is lost.

**Cause.** Only a refused connection counts as a death, and a proxy accepts one before it closes it.

**Left.** No fix was tried. A running bridge whose connections are all taken closes a new one in the same way, and must not lose its seat for that.

**Test.** `TestKnownADeadBridgeBehindAProxyIsVacatedAtOnce` is expected to fail.
