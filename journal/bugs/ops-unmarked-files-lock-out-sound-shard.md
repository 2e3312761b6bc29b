# One bridge that was down at the first start after 0.4.0 locked every peer out

**State:** fixed

**Found** by a model-run tester of the fixes to the operator's tools, on the real programs.

**Cause.** Files of 0.4.0 lack [the mark](bans-lost-bans-count-as-most.md), so every bridge started as one that had lost its revocations. Three of six could vouch, and the other two waited for those.

**Fix.** A bridge whose data folder is from an older release, and is no backup, vouches as it did then. Letting any bridge vouch that has heard a cleared shard would have undone that fix.

**Cost.** An old copy of such a folder vouches too.

**Test.** `TestBridgesWithTheFoldersOfAnOlderReleaseCountTowardsMost`, which failed first.
