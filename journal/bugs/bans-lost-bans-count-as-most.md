# A bridge that had lost its bans counted towards the "most" that a starting bridge must hear

**State:** partly fixed

**Found** by reading the code, and then shown by the test. A shard was down during a revocation, so the call would have failed. It started again beside one bridge of the other shard, whose disk was empty, and admitted the user.
A revocation that had succeeded was not at risk, since two seats of every shard have that.

**Cause.** Every answer counted, whatever the disk behind it.

**Fix.** A bridge ends its files of revocations with a mark once it is in step. One that starts without the mark answers as `blank`, and counts only when it has heard from a shard's other seats, or when every seated bridge has answered.

**Cost.** After hosts were lost, a shard that starts may wait for more bridges before it admits anyone.

**What remains.** A failed revocation can still be missed if the emptied bridge's own fellows had missed it too. The three cannot tell that from a new or rebuilt network, so closing it would keep those shut until every one of their bridges runs, for the sake of a call that had reported failure.

**Test.** `TestABridgeThatLostItsBansIsNotOneOfMost`. `TestAFailedRevocationOutlastsALostDiskAmongFellowsThatMissedIt` shows the rest, and is expected to fail.
