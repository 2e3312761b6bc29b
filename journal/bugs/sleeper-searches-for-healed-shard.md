# A peer that was away while healing replaced all three of its bridges is slow to return

**State:** fixed

**Found** in a test of healing, and listed as a limit. The peer needs 10 s, or 19 s over 300 ms round trips, where 3 s and three round trips are promised.

**Cause.** It knows only dead holders. It asked other bridges only after six failures, rested for 10 s after a try that the cut had lost, and spent most tries on those same dead holders.

**Fix.** It asks after three failures, a seat that refuses at once ends the rest, and the other bridges go first. Over 300 ms round trips its first message now comes at most 1.2 s after it should be connected, in five runs. TypeScript follows the same rules, without a test.

**Cost.** A few more dials in an outage. If the dead holders' hosts are silent and do not refuse, each costs 2 s, and the rest may still hold.

**Test.** `TestAPeerThatSleptThroughHealingIsBackInTime` was expected to fail.
