# A bridge that had lost its bans counted towards the "most" that a starting bridge must hear

**State:** partly fixed

**Found** by reading the code, and then shown by the test. A shard was down during a revocation, so the call would have failed. It started again beside one bridge of the other shard, whose disk was empty, and admitted the user.
A revocation that had succeeded was not at risk, since two seats of every shard have that.

**Cause.** Every answer counted, whatever the disk behind it.

**Fix.** A bridge ends its files of revocations with a mark once it is in step. One that starts without the mark answers as `blank`, and counts only when it has heard from most, or when every seated bridge has answered.
At first its shard's other seats were enough, which missed a revocation that they had missed too.

**Cost.** After hosts were lost, a shard that starts may wait for more bridges before it admits anyone.

**What remains.** Its fellows are still enough in a shard that `network check` has not seen since its first start or a force. Taking that exception out was tried, and closes the gap.
But such a network may have no majority that has ever had bans. It would then admit nobody anywhere while one seated bridge is missing, as the dead ones are until their last shard is forced. That is for the sake of a call that had reported failure, so it was taken back.

**Test.** `TestABridgeThatLostItsBansIsNotOneOfMost` and `TestAFailedRevocationOutlastsALostDiskAmongFellowsThatMissedIt`, which failed first. `TestAFailedRevocationOutlastsALostDiskInAShardThatIsNotKnownToHaveBegun` shows the rest, and is expected to fail.
