# A bridge with a spare exited at its first start after the upgrade

**State:** fixed

**Found** by a model-run tester, who upgraded a bridge in mid-refill.

**Cause.** The migration takes the spare back, and Pebble then asks to remove the spare's files. The store took every such name for a table that the manifest lacks, and failed to read it.

**Fix.** That of [the cut manifest](clocks-cut-manifest-missed-tables-deleted.md): orphans come from a listing of the folder.
The fixtures had not shown this, because their spares' notes claim an empty log, so no test had really taken an old spare back.

**Cost.** None.

**Test.** `TestAStoreWhoseCopyIsInItsSpareUpgradesAtItsFirstStart`, for every format with spares. It failed first.
