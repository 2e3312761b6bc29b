# A peer that was away while healing replaced all three of its bridges is slow to return

**State:** open

**Found** in a test of healing, and listed as a limit. The peer needs 10 s, or 19 s over 300 ms round trips, where 3 s and three round trips are promised.

**Cause.** It knows only dead holders, and must search the other bridges for the new ones.

**Left.** No fix was tried. With default settings it takes three deaths in one shard, ten minutes apart, during one absence.

**Test.** `TestKnownAPeerThatSleptThroughHealingIsBackInTime` is expected to fail.
