# A leader with a stuck disk kept the lead, because both followers had lately been slow

**State:** fixed

**Found** by the audit's `slow-disks`, at b856d1da with seed 11073. One post reached its readers after 9.88 s. Nothing was lost, repeated or misordered.

The record shows more than the audit reported. Shard 1 confirmed almost nothing for 10 s, twice: while its leader took 3 s to sync, and while its disk was stuck. Its two followers still committed and delivered every other post within a second. Why that one post did not reach them was not traced.

**Cause.** The scenario's first two faults had hit those two followers, so each was kept from the lead for a minute. Only a leader that was unfit, as in a drain, could hand over to such a seat, and a stuck disk makes it only reluctant.

The first guess was a sender's timer of 10 s. That is only how long the fault lasted.

**Fix.** A leader whose write has been stuck for 2 s may hand over to a seat that is kept from the lead, unless that seat is found slow now. The heir must still have kept up, and have had no slow write for 2 s. So a better heir has a second's start, and nothing moves when all three disks are slow.

**Cost.** After such a stall the lead can go to a seat that only looks sound because its work has left.

**Left.** The rule goes by a stuck write. A leader that is only slow to apply its log, or whose writes take under 2 s, still stays beside two such followers.

**Test.** `TestALeaderWithAStuckDiskHandsOverAlthoughBothFollowersHaveBeenSlow`, which failed first.
In one run with the same seed afterwards, `slow-disks` and `hiccups` held. The slowest delivery took 1.99 s, under the 3 s syncs.
