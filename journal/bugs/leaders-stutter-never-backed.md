# A leader that kept stalling for over a second never took a send again

**State:** fixed

**Found** by a model-run tester of [the thawed leader's fix](maps-thawed-leader-outlives-erasure.md), which caused it. Over 300 ms round trips, bridges stood still for 1.2 s and ran for 0.2 s in turn. All 192 posts failed, and none had before.

**Cause.** Each waking asked for a new proof that the leader still has a follower, before the answer to the last was read.

**Fix.** The proof before the latest also counts, for 2 s from when it was asked for. That is the time that a revocation may take. Counting it for longer would let a second pause bring the old bug back.

**Cost.** A leader that cannot get one answer in 2 s, because it hardly runs, still takes no sends until that ends.

**Test.** `TestALeaderThatKeepsStallingStillSaves`, which failed first. The find's script holds.
