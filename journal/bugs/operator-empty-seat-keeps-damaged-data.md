# A bridge that had started afresh with a map from before a force never deleted damaged data

**State:** fixed

**Found** by reading the code, and then shown by the test. Deleted text in a later `damaged-N` folder would have stayed for good.

**Cause.** The old map gave the bridge a seat, which stored its epoch and nothing else. That passed for a copy from before the force, which is kept, so the database's [note of its epochs](K13.md) was never renewed.

**Fix.** A former seat of an earlier epoch is discarded if it has no log. Ignoring it in the note was the first idea, but a seat that still runs can be filled just after that.

**Test.** `TestDamagedDataGoesFromABridgeThatStartedAfreshWithAMapFromBeforeAForce`, which failed first.
