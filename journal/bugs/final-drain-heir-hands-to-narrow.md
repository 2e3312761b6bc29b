# After a drain, the sound heir can hand the shard to a narrow first seat

**State:** fixed

**Found** by a model-run tester who reran [the drain's script](leaders-drain-hands-to-deposed.md), which failed in 2 of 5 runs. The drain chose the sound seat, which passed the lead on 5 s later. 29 and 127 large posts were refused, and nothing was lost.

**Cause,** by reading. Only the follower that deposes a late leader passes it over. The other has it only on probation, and the drain makes that one the leader.

**Fix.** Each follower passes over any seat that loses the lead after a second of being slow, whoever gave it up ([the leader's path](../leaders-path.md)).

**Test.** `TestADrainsHeirKeepsTheLeadFromALateSeat`. The script also held in one run, which proves little, since it missed the bug in three runs of five.
