# A Go watch that was read slowly withheld its online counts

**State:** fixed

**Found** by a model-run tester. With 20 busy channels and 100 ms for each event, 0 to 2 of the 20 first counts came in 40 s.

**Cause.** The watch looked at the counts only when no head was ready, and for a slow reader one always is.

**Fix.** Heads and counts take turns.

**Cost.** None.

**Test.** `TestASlowReadersWatchGetsItsCountsBesideBusyHeads`.
