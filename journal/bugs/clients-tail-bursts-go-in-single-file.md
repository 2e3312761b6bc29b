# One picture in each shard made a live tail 8 s late

**State:** fixed

**Found** by a model-run tester of the clients, with 16 shards at 280 ms. It came from the fix of `late-tail-quiet-shards-delay-live`.

**Cause.** An answer that was cut short made the shard's next request a catch-up. Those share a room that begins with one request, and that a small answer narrowed. The rest of a burst is such an answer, so the shards went in single file, twice each.

**Fix.** A shard asks for more only after two answers that left several messages, and then doubles. Every prompt answer widens the catch-up's room, which starts small again after each pause.

**What failed.** Asking for the largest answer after two cuts still took 5.2 s with two pictures a shard.

**Cost.** A catch-up takes four more requests a shard to reach full size. With three pictures in each of 16 shards at 280 ms, the last takes 4.5 to 4.8 s.

**Test.** `TestABurstInEveryShardMakesNoLiveTailLate`, which failed first. The find's slowest message now takes 0.6 s.
