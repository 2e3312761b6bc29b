# Bridges that knew of a fork went on trusting a key that the other side had retired

**State:** fixed

**Found** by reading the code, and then shown by the test. The retired key's holder kept its feeds, and so could read every channel until `reconcile`.

**Cause.** Bridges heeded a rival's issuers and retention, and not its retired keys.

**Fix.** They go by their map less the bridges that a rival has retired. One that has a seat is listed under a key that nobody has, so its shard takes it for dead.
`reconcile` used to trust such a key again. It now gives its seats to those who have them on the other side.

Shutting a seated key out had been tried once and taken back. The map then said who held a seat, so a fork could split a shard, and `reconcile` could give up the side that had been saving.
Now a shard changes its holders only through its own log, and has one history whatever the maps say.

**Cost.** During the fork that shard has two bridges, and stalls if one more is down.

**Tests.** `TestABridgeShutsOutASpareKeyThatARivalMapHasRetired`, `TestABridgeShutsOutASeatedKeyThatARivalMapHasRetired` and `TestAMergeTrustsNoRetiredKeyEvenIfNoBridgeCanTakeItsSeat`.

**Since then.** In place of `TestABridgeShutsOutASeatedKeyThatARivalMapHasRetired` there is now `TestASeatedKeyStaysRetiredThoughALaterChangeStillSeatsIt`.
`TestABridgeShutsOutASpareKeyThatARivalMapHasRetired` and `TestAMergeTrustsNoRetiredKeyEvenIfNoBridgeCanTakeItsSeat` went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
