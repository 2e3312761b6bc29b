# One bad block in the log's table made a bridge exit at every start

**State:** fixed

**Found** by a model-run tester of forces, in random runs with damaged copies. It came with [the spares](survivor-one-bad-seat-stalls-forced-shard.md), and needed no force.

**Cause.** A seat's start now first asks how far its log goes. That read passed Pebble's error on as it was, so nothing took it for damage and set the database aside.

**Fix.** It classes its errors as every other read does. That costs nothing.

**Test.** `TestABadBlockWithTheLogsLastEntryIsSetAsideAtAStart`, which failed first.
