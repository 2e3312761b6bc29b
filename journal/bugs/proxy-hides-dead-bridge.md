# Behind a TCP proxy, a dead bridge's seat is vacated only after 30 s

**State:** fixed

**Found** by a model-run tester, from a lead. A second bridge that restarts in that time stalls the shard until the first returns. Nothing is lost.

**Cause.** Only a refused connection counted as a death, and a proxy accepts one before it closes it.

**Fix.** Dials that are closed without a byte count as refused, once every one has ended so for a second. A running bridge with a full door can close a dial too. But as for any refusal, it keeps its seat while its own link to the leader is up, and its door cannot close that.

**Left.** A proxy that holds a connection open for a dead bridge looks like a frozen host, and still takes 30 s.

**Tests.** `TestADeadBridgeBehindAProxyIsVacatedLongBeforeASilentOne`, which used to be expected to fail, and `TestOnlyAnUnbrokenRunOfHangUpsCountsAsARefusal`.
