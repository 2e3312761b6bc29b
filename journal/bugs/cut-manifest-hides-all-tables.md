# A manifest that was cut after an idle start hid all the data, and the bridge later panicked

**State:** fixed

**Found** when [the script for a cut manifest](clocks-cut-manifest-missed-tables-deleted.md) was run again, and could not finish.

**Cause.** A start begins a new manifest with its tables, and only the next record has the number of the last write. Since 0.8.1 a clean stop leaves no log to replay, so without that record Pebble took every stored write for one of the future.
The store looked new and was labelled again. A compaction then met two writes with one number, and panicked.

**Fix.** A start compares the tables with the next number before it writes or compacts, and sets the database aside as damaged.

**Test.** `TestAManifestThatIsCutAfterAnIdleStartIsDamage`, seen failing on 0.8.1.

**Cost.** None.
