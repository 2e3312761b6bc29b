# One slow clock could set a shard's time after a restart beside a vacant seat

**State:** fixed before any release had it

**Found** by a model-run tester, by reading, and then reproduced in the simulator.

**Cause.** A leader that has just started goes by the wall clocks. Beside a vacant seat it had two, and took the slower, although the other holder had kept running and knew the time.
On three bridges, a clock that was two minutes slow thus became the time by which grants were judged and messages dated. With more bridges, the leader was not ready for posts within 3 s.

**Fix.** Every envelope already carries its sender's times. A starting leader now lets those of a running holder decide between the two clocks, and does not wait if that holder has the time that it has chosen.

**Test.** `TestAHolderThatRestartsBesideAVacantSeatKeepsItsPartnersTime`, which failed first.
