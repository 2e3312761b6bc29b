# After a force, one dead or slow bridge stalled the shard beside two sound ones

**State:** fixed

**Found** by a model-run tester of [the survivor's check](late-force-bad-block-takes-whole-shard.md), which caused it. Nothing was saved for the 25 to 40 s that were watched, where 0.4.0 saves after 1.1 s. Nothing was lost.

**Cause.** The seat with the better old copy kept it until the other had refilled (`refillsFirst`). If that other died or was on a slow link, no quorum formed.

**Fix.** While the survivor checks its copy, each other seat writes a spare of its own: tables with that shard's keys alone. With a spare it refills at once.
Until it has a log again it answers roll calls and the operator for the spare, and a later force has the tables ingested, in one step. The spare is deleted with the refill's end, so it holds deleted text no longer than the waiting copy did.
A limit on the wait would have left the survivor as the only copy. Pebble's checkpoint was rejected, since it copies the write-ahead logs, with other shards' deleted text, once for each shard.

**Cost.** Each of the two seats writes its copy once more, and needs that room until it has refilled. The time was not measured on a large store.
A seat whose disk lacks room for its whole database a second time, or whose copy has a bad block, waits as before, since it would otherwise give up the last copy beside the survivor's.

**Test.** `spare_test.go` in `group` and `store`. `TestAfterAForceASeatThatCannotRefillHoldsUpNoOther` is the bug. In the find's script the first post is saved at once, with the second seat dead or slow.
Two older tests relied on the wait to keep the third seat from refilling. They now do that with a full disk, and assert the same.
