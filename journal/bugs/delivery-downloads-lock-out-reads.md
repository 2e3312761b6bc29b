# 24 downloads lock every other read and `Subscribe` out of a peer

**State:** fixed

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** A read gave up its place only if its pages waited for its reader, and on a full link none do.

**Fix.** After a second's wait for a place, the oldest download that has had a page gives up its own, and goes on from its cursor later. That counts as no failure.

**Cost.** A page that is on its way to such a download is sent twice.

**Test.** `TestDownloadsInEveryPlaceShutNoReadOut`, which failed first. The find holds.
