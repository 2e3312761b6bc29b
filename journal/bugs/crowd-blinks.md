# When most peers return after a moment away, their first posts are late

**State:** open

**Found** on the rig, where four in five of 4,500 peers dropped for a second, and their posts took up to 7.4 s. It was listed as a limit. The simulator shows it in 4 of 5 seeds, with up to 7.0 s over 300 ms round trips.

**Cause.** After so short an absence, [all of them take the senders' lane](../slow-is-not-dead.md), so a peer that really has a post passes nobody. That was traced on the rig, and not in the simulator.

**Left.** No fix was tried. It takes bridges that are short of processor time.

**Test.** `TestKnownACrowdThatWasBrieflyAwayPostsInTime` is expected to fail.
