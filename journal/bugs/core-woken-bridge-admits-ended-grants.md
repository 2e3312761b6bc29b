# A bridge whose host had slept admitted ended grants for 10 s

**State:** fixed

A model-run tester of the core stopped one bridge's monotonic clock for 40 s. After it woke, a grant that had ended meanwhile posted and read there.

The seat's trusted time woke up behind, and it doubted its leader's for 10 s, as a leader doubts a step. A follower takes its leader's time at once, since the leader has done the doubting.
That left hosts that sleep together, and a bridge that wakes without its links: see [the second fix](clocks-sleep-is-not-counted.md).

Test: `TestAFollowerThatHasSleptTakesItsLeadersTimeAtOnce`.
