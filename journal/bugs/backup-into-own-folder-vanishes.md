# A backup into one of the data folder's own parts was deleted at the next start

**State:** fixed

**Found** by a model-run tester, who named one `recovery` and one `damaged-1`.

**Cause.** Nothing checked the destination against the names that the store uses.

**Fix.** The bridge refuses those. That costs nothing. A path that reaches them through a symbolic link still passes.

**Test.** `TestNoBackupGoesWhereItsBridgeWouldDeleteIt`, which failed first.
