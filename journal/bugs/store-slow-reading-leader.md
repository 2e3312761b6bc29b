# A leader whose disk reads slowly keeps the lead, and its shard acknowledges nothing

**State:** fixed

**Found** by a model-run tester of the store, on the real programs.

**Cause.** Acks come from the leader's own apply, which reads each deletion's target from the disk. Fitness timed only the log's writes.

**Fix.** A seat also times how long it takes to apply what it knows to be committed. Twice a slow write's time makes it reluctant, and a leader then hands over, also with the third seat down. Timing each apply alone would have missed a long queue of quick ones.

**Cost.** A seat that was that slow is not given the lead for 30 s.

**Test.** `TestALeaderWhoseAppliesAreSlowHandsOver`, which failed first. The find's slowest post now takes 1.3 s.
