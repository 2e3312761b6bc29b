# Moving a seat by hand twice lets healing give its first holder seats again

**State:** open

**Found** by reading, beside [the lost pin](seats-healing-undoes-hand-move.md). After `network move 0 b0 b3` and `network move 0 b3 b4`, the map no longer says that b0 should get no seats. No message is at risk.

**Cause.** `left` has one name for each seat, and the second move overwrites it.

**Fix.** None has been tried. A fact for each bridge, like `leaving/KEY`, could hold the name apart from the seat.

**Test.** `TestABridgeStaysRelievedWhenItsFormerSeatMovesAgain` is expected to fail.
