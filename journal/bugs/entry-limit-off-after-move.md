# A user can pass the limit of entries while a new leader builds its index

**State:** open

**Found** by a model-run tester. After a seat's move, 203 writes over the limit were saved in a channel with 300,000 read markers.

**Cause.** The leader counts what its index has, and what it has logged itself. A newcomer can lead before it has built the index. So each such leader lets a user add up to the limit once more.
Nothing is lost or misread, and [the import now takes such an export](import-refuses-true-export.md).

**Why it is open.** Without its index, a leader cannot tell a new entry from a replaced one. Refusing both would stop every read marker of a large channel for as long as the index takes, which grows with 35 days of writes.
That was judged worse than the bug, and was not built. A fix would have a newcomer build its index before it leads, or ask another seat for the count.

**Two more designs** were weighed against the code, and neither was built.

| design | what stands in the way |
| --- | --- |
| A seat is reluctant to lead until it has built its index | A leader that is leaving hands over to any cleared seat, and after a death either seat may have to lead. Both are part of a move. |
| Refusing with a hint, while a log has unindexed writes from before the term | It is exact. But a follower indexes a busy log only every 4 s, so every failover would refuse new markers for about that long, and a newcomer for its whole build. |

**Test.** `TestTheLimitHoldsUnderALeaderThatHasYetToBuildItsIndex` is expected to fail. It fails outright if the excess has no bound.
