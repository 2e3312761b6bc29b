# After a receipt, a restore reset a TypeScript reader to the channel's start

**State:** fixed

**Found** by a model-run tester. Watched heads had the same fault, which went with [its Go twin](clients-watched-head-cursor-lacks-ends.md).

**Cause.** A receipt was built from the ID alone, which cannot say what its epoch shares with one that the backup had.

**Fix.** An ack of a later epoch than the first has the shard's ends, and so has the receipt.

**Test.** `sdk/js/test/ends.test.ts`, seen failing.

**Cost.** 16 to 56 more bytes in each ack of a shard that has been forced.
