# After a force, one dead or slow bridge stalls the shard beside two sound ones

**State:** open

**Found** by a model-run tester of [the survivor's check](late-force-bad-block-takes-whole-shard.md), which caused it. Nothing was saved for the 25 to 40 s that were watched, where 0.4.0 saves after 1.1 s. Nothing is lost.

**Cause.** The seat with the better old copy keeps it until the other has refilled (`refillsFirst`). If that other dies or is on a slow link, no quorum forms.

**Tried.** Nothing yet. Dropping the wait would leave the survivor as the only copy again, so it stays. The seat could keep its old copy aside, and refill at once.

**Test.** `test/known/run survivor-one-bad-seat-stalls-forced-shard`, which is expected to fail.
