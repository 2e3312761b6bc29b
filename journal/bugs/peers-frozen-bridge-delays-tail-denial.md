# With its primary frozen, a lapsed Go peer's tail was denied after 11 to 13 s

**State:** fixed

**Found** by a model-run tester of [the fix before](clients-tail-denied-after-32s.md).

**Cause.** Tails and sends go by the bridges' last goodbye. Another bridge's was not noted while the frozen primary still counted as the peer's.

**Fix.** Any bridge's denial is noted while the primary is in doubt.

**Cost.** None.

**Test.** The last case of `TestATailAndAPostAreDeniedWithin5sOfTheirGrantsEnd`, which failed 18 of 24 runs before. After it, the slowest of 196 took 3.9 s.
