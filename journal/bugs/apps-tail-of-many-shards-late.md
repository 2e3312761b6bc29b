# A live tail of 128 shards is up to 7 s late over 280 ms round trips

**State:** open

**Found** by a model-run tester of the clients, on the real programs.

**Cause.** A tail asks each shard in turn, and a peer has room for 21 requests at once. Each takes up to three round trips.

**Tried.** Nothing yet. A link takes only 64 requests, so more room would not be enough for several tails. One request for all idle shards would be.

**Test.** `test/known/run apps-tail-of-many-shards-late`, which is expected to fail.
