# A bridge that returned after 35 days kept cleared values on its disk for over 10 minutes

**State:** fixed

**Found by** a model-run tester. A bridge that restarted more often would have kept them for good.

**Cause.** The other seats had trimmed the clearing, so the snapshot skipped it, and the new index began after the old value. Only a trim removed that, 10 minutes after each start.

**Fix.** An index that begins at a log's start first erases the values before it.

**Cost.** That log's first read waits for one pass through the records that were left behind. **Test.** `TestASnapshotThatSkipsAClearingErasesTheValuesThatItLeavesBehind`.
