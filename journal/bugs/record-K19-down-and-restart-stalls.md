# One bridge down while a second restarts stalls the shard, with two sound disks up (K19)

**State:** open

**Found** by a model-run tester of the clients' records, on the real programs.

**Cause.** A restarted seat needs an answer from both others before it votes, since its own disk may have gone back. Clearing it on one answer would let an old disk vote: see [recovery](../recovery.md).

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run record-K19-down-and-restart-stalls`, which is expected to fail.
