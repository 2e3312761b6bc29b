# After a drain, the sound heir can hand the shard to a narrow first seat

**State:** open

**Found** by a model-run tester who reran [the drain's script](leaders-drain-hands-to-deposed.md), which failed in 2 of 5 runs. The drain chose the sound seat, which passed the lead on 5 s later. 29 and 127 large posts were refused, and nothing was lost.

**Cause,** by reading. Only the follower that deposes a late leader passes it over. The other has it only on probation, and the drain makes that one the leader.

**Why it stays.** No fix was tried. The other follower could pass over a first seat that was late when it lost the lead.

**Test.** `test/known/run final-drain-heir-hands-to-narrow`, which is expected to fail, and can miss.
