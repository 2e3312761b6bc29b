# With a healed shard's holders down, `status` named the wrong bridges

**State:** fixed

**Found** by a model-run tester. `network remove` then retired the three real holders for good.

**Cause.** Commands learnt the holders only from bridges that had a seat in the shard, and otherwise went by the map.

**Fix.** A bridge's answer to a command has the seat record of every healed shard, and the newest record counts. `Status.ShowRecord` reads a record for seats and commands alike.
The tester suggested the `Holders` frame, but that fills a vacant seat with another name.

**Test.** `TestAHealedShardsHoldersAreKnownWhileAllAreDown`, seen failing.

**Cost.** Each answer grows by a record for each healed shard.
