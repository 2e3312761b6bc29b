# On a slow uplink, pictures to one shard jammed a Go peer's sends

**State:** fixed

**Found** by a model-run tester of the later fixes, on the real programs.

**Cause.** [The room](apps-slow-uplink-sends-collapse.md) left a lone home to its own pace, which takes the upload's time off each wait, and so only ever widened.

**Fix.** While a bridge tells of a slow upload, the home's own flight counts too.

**Cost.** A send whose turn comes late in its 12 s can still end unknown, and a repeat settles it. The find's ten pictures take 60 s, where the link needs 41.

**Test.** `TestAnAlbumToOneShardDoesNotJamASlowUplink`, which failed first.
