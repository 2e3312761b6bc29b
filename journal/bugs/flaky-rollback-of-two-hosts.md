# The test of a rollback of two hosts stalled once on an overloaded machine

**State:** fixed, in the test.

**Found** in a run of `.ci/run` at a load of over 100. All three seats waited for an operator, since two disks had gone back.

**Cause,** by reading. The test wants a rollback that nobody can see. But it restarted all three bridges after the snapshots, and only then killed the third. If that one has stored how far the others had come, it rightly stops the shard.
A pause of 1.5 s before the kill did not reproduce it, so the cause is not proved.

**Fix.** The three are frozen for the snapshots, and the third is killed before the others go on.

**Test.** `TestWhoeverHasSeenMessagesThatARollbackLostIsReset/two_hosts` then passed 20 runs of 20 on busy cores.
