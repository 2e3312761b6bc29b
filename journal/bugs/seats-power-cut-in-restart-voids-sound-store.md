# A power cut during a restart made a sound database pass for damaged

**State:** fixed

**Found** by a model-run tester, who killed bridges and cut their power while they started. On two bridges, every shard then needed a force.

**Cause.** After a kill, the end of the write-ahead log is only in the page cache. The next start replays it into synced tables. A cut before the manifest named those left tables with later batons than the log, which is the sign of a cut manifest.

**Fix.** The store syncs its logs before Pebble opens them. A following backup uses the same code.
A folder that such a cut has already hit looks just like one with a cut manifest, so it is still set aside. Nothing in it is deleted, and a force recovers it.

**Cost.** One sync for each log at a start.

**Test.** `TestAPowerCutInTheStartAfterAKillIsNoDamage` cuts at every step of a start. It failed first.
