# Three disks that were emptied in turn lost a shard's erasures

**State:** fixed

**Found** by a model-run tester, who emptied them 2.5 s apart, each after `/readyz`.

**Cause.** An erasure is in no log, so a refill from the log does not bring it. A seat with an empty set in epoch 0 asked nobody, and the others merged again only after a minute.

**Fix.** Every seat merges once after its bridge starts, within about a quarter of a second.

**Cost.** One round trip for each shard and keeper at a start. `/readyz` does not wait for it.

**Test.** `TestAnErasureOutlastsThreeDisksThatAreEmptiedInTurn`.
