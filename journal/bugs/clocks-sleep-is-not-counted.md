# After their hosts had slept, bridges admitted ended grants and stamped posts with the time before the sleep

**State:** fixed

A model developer took a model-run tester's [find with one sleeping bridge](core-woken-bridge-admits-ended-grants.md) further, on real processes whose monotonic clocks stood still.

- All three slept for 35 s, as under `shardline up` on a laptop. The first post was stamped 35 s early, and a grant that had ended meanwhile posted.
- One woke before its links did, and admitted a grant 10 s after its end. By reading, that lasts as long as the cut. After five minutes' sleep, the same old time denies fresh grants.

Every time was carried on by Go's monotonic clock, which stops in a sleep, so a sleep looked like a wrong time server. The kernel has a clock that goes on, and that no time server sets. Package `uptime` reads it whenever the wall clock jumps.

A node's cores count the sleep, which makes it an ordinary pause for network time, on bridges and Go peers. A seat does not simply add it, since the figure comes from one hardware clock and group time cannot go back.
It is an excuse: the leader follows the middle wall clock at once, by up to that much, and dates nothing until then, for at most 2 s. Retention does not count it at all, so a hardware clock that is a year off deletes nothing.

The cost: a Go peer's sends that were unsettled when its device fell asleep for over 13 s end when it wakes, as after a freeze. They used to be tried on. The macOS clock was compiled, and never run. No real host was suspended.
A virtual machine that is paused without its kernel's knowledge stays under [K9](K9.md).

Tests: `TestHostsThatHaveSleptTogetherWakeWithTheRightTime`, `TestASleepExcusesNoLongerStep`, `TestTheCoresTimeGoesOnWhileTheHostSleeps`, `TestSleepIsCountedAndAStepOfTheWallClockIsNot`.
