# A backup into one of the data folder's own parts was deleted at the next start

**State:** fixed

**Found** by a model-run tester, who named one `recovery` and one `damaged-1`.

**Cause.** Nothing checked the destination against the names that the store uses.

**Fix.** The bridge refuses those. That costs nothing. A symbolic link that leads straight into one of them still passes.

**What failed.** The first fix compared paths as text, so another tester got past it through a link to the data folder. It also left out `BACKUP`, the name of a backup's mark.
A bridge with such a folder took itself for restored, gave up its seats' clearance, and exited at every start. After that, move the folder away, and force any shard that lost two seats so.

**Tests.** `TestNoBackupGoesWhereItsBridgeWouldDeleteIt` and the two after it, which all failed first.
