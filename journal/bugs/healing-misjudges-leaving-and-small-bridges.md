# Healing overlooked a holder that was leaving, and a host that was too small

**State:** fixed

**Found** by a model-run tester, by reading. The simulator then showed that a full holder was never relieved if the successor that an operator had asked for stayed away, and that seats went to hosts which could not hold their peers.

**Cause.** The picture of a shard had the successor in place of the real holder, which could also be chosen for a move that no leader begins. Every bridge was taken to have the links that the map allows.

**Fix.** `surveyRequest` bars the holder that is leaving, and puts it back in the picture when its disk is full and the successor does not copy. `Vitals` says how many peers a host can hold. A host that is too small gets no seat for evenness from a larger one, and a vacant seat only if its zone has no better bridge. A hard limit was considered, but a network of small hosts would never have healed.

**Test.** `TestAFullHolderIsRelievedWhenTheSuccessorThatWasAskedForNeverComes`, `TestAVacantSeatGoesToTooSmallABridgeOnlyIfThereIsNoOther` and `TestEveningOutSparesABridgeThatCannotHoldThePeers`, all seen failing.

**Cost.** An optional field on the wire.
