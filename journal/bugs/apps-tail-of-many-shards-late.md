# A live tail of many shards is late over long round trips

**State:** partly fixed

**Found** by a model-run tester of the clients, on the real programs: up to 7 s with 128 shards at 280 ms.

**Cause.** A tail asks each shard in turn, and each request takes up to three round trips. Any answer might end with the largest message, so a peer had room for 21 at once.

**Fix.** A request for a shard that has caught up names its share of the room. The bridge keeps the answer within that, or says only that there is more. So 56 go at once, and a bridge counts them apart from the link's reads.

**Cost.** With over 10 shards, a large picture can take one more request. An older bridge ignores the share, so pictures in some 45 shards at once can close that link, and the tail goes on over the next.

**What is left.** The find's slowest message now takes 3.2 s. With 256 shards it takes 5.1 s, and with two tails of 128 on one peer 5.5 s. One request for many shards would be needed.

**Test.** `TestALiveTailOfManyFarShardsIsOnTime`, which failed first. `test/known/run apps-tail-of-many-shards-late` now plays two tails, and is expected to fail.
