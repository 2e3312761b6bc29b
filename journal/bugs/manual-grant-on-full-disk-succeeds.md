# Commands exited 0 when their output could not be written

**State:** fixed

**Found** by a model-run tester. `shardline grant > FILE` left an empty file on a full disk.

**Cause.** Most lines were printed with their errors dropped.

**Fix.** All such output goes through `cli.Stdout`, which keeps the first error. The command finishes its work, and then exits 1 and says that only its output is lost. Stopping at once would have left a force halfway.

**Test.** `TestACommandWhoseOutputIsLostFails`, seen failing for `grant`, `network show`, `network check` and `send`.

**Cost.** None.
