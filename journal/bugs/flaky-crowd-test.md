# The test of a crowd at one bridge failed under the race detector

**State:** fixed

**Found** by the full test run: none of `TestACrowdThatOverfillsABridgeComesBackInTurn`'s 2,048 reads was turned away.

**Cause.** Nothing made its reads overlap. The test's own process begins them, and the race detector and a busy machine slow that down. Three copies on four cores had 211 to 1,003 turned away, against a least of 128.
The first guess was the new eviction of idle reads, but these reads are not idle before they begin.

**Fix.** The same crowd and limits run on virtual time, where 1,023 were turned away in each of four runs. On real processes it still runs, and checks what every read brings.

**Cost.** About 10 s of the suite, and 45 s under the race detector.
