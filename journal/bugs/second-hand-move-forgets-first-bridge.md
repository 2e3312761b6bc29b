# Moving a seat by hand twice lets healing give its first holder seats again

**State:** fixed

**Found** by reading, beside [the lost pin](seats-healing-undoes-hand-move.md). After `network move 0 b0 b3` and `network move 0 b3 b4`, the map no longer said that b0 should get no seats. No message is at risk.

**Cause.** `left` has one name for each seat, and the second move overwrote it. A `network replace` of the new holder cleared it too, and so did a command that recorded a healing of that seat.

**Fix.** All three go through `Shard.Reseat`, which keeps the bridge in the shard's `left_earlier`. Moving a seat of that shard back to it, or `network rebalance`, takes it out.
A fact for each bridge was considered, but a `network rebalance` of 0.8.3 would not have lifted it.

**Cost.** An optional field in the fact on a shard's seats, with nine bytes for each such bridge. Release 0.8.3 ignores it, and its commands drop it when they sign those seats. A name that was already overwritten cannot be recovered.

**Test.** `TestABridgeStaysRelievedWhenItsFormerSeatMovesAgain`, which failed first.
