# Idle followers of state held a small bridge to one history read a link

**State:** fixed

**Found** by a model-run tester, in [an unreleased fix](slow-readers-pass-memory.md). Beside 1,100 idle peers that followed state on a bridge of 256 MiB, 3 or 4 of 16 parallel reads failed.

**Cause.** The limit that was meant for slow readers also counted followers, which never end.

**Fix.** It counts only reads of history.

**Cost.** Followers no longer count towards that limit. Nothing was measured.

**Test.** `TestHeldFollowersLeaveALinkItsAssuredReads`.
