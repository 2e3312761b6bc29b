# When most peers return after a moment away, their first posts are late

**State:** open

**Found** on the rig, where four in five of 4,500 peers dropped for a second, and their posts took up to 7.4 s. It was listed as a limit. The simulator shows it in 4 of 5 seeds, with up to 7.0 s over 300 ms round trips.

**Cause.** After so short an absence, [all of them take the senders' lane](../slow-is-not-dead.md), so a peer that really has a post passes nobody. That was traced on the rig, and not in the simulator.

**Left.** It takes bridges that are short of processor time. A Go peer that was briefly away and has no post now waits behind senders, and the door no longer spreads a crowd. The simulator is still late in 1 of 6 seeds, with 5.2 s, of which the save took 3 s. Its peers are not told how long they were away, as real ones are. Telling them made 3 of 6 late, with up to 6.4 s, so the lanes alone do not explain it.

With and without [leaving the second line](../what-grows-with-size.md), 8 of 30 seeds are late.

**Test.** `TestKnownACrowdThatWasBrieflyAwayPostsInTime` is expected to fail.
