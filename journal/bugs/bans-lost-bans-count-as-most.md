# A bridge that had lost its bans counted towards the "most" that a starting bridge must hear

**State:** fixed, apart from a limit

**Found** by reading the code, and then shown by the test. A shard was down during a revocation, so the call would have failed. It started again beside one bridge of the other shard, whose disk was empty, and admitted the user.
A revocation that had succeeded was not at risk, since two seats of every shard have that.

**Cause.** Every answer counted, whatever the disk behind it.

**Fix.** A bridge ends its files of revocations with a mark once it is in step. One that starts without the mark answers as `blank`, and counts only when it has heard from most, or when every seated bridge has answered.
At first its shard's other seats were enough, which missed a revocation that they had missed too.

**Cost.** After hosts were lost, a shard that starts may wait for more bridges before it admits anyone.

**New shards.** Its fellows are enough in a shard that may be new, or a network that has no majority with bans would admit nobody while one bridge is missing. That once meant every shard that `network check` had not seen. A bridge now says whether it read its bans from its own disk, and a shard passes for new only if another holder did not. My first form asked for two holders that did, and failed whenever the second was slow to answer.

**The limit.** Until `network check`, the exception stays in a forced shard, and in one where two holders have lost their disks. A newcomer beside two old fellows looks the same there as a holder that has lost its disk, and the dead bridges may be the majority. Only a revocation that had reported failure can be missed.

**Tests.** `TestABridgeThatLostItsBansIsNotOneOfMost`, `TestAFailedRevocationOutlastsALostDiskAmongFellowsThatMissedIt` and `TestAFailedRevocationOutlastsALostDiskInAShardThatIsNotKnownToHaveBegun`, each of which showed the fault before its fix.
