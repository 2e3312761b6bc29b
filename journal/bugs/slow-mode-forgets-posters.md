# Slow mode forgets a user once 65,536 others have posted

**State:** fixed

**Found** by a model-run tester. Under `--slow 1h`, a user's second post was saved 3 s after her first, with 66,000 other posters in between.

**Cause.** The leader kept the last posts of all its slow channels in one list of 65,536, and took a user who had dropped out for one who had not posted.

**Fix.** Each slow channel keeps all who still have to wait, under a hash of their names. Only whole channels are forgotten, past 65,536 of them. Those are read again from the store, as after a restart. So is a pruned channel whose limit is raised.

**Cost.** Each seat has 16 bytes, and a map's slack, for each user who waits in a channel.

**Tests.** `TestSlowModeRemembersEveryPosterOfALargeChannel`, `TestPostersWhoseWaitsAreOverTakeNoMemory` and `TestASlowChannelThatOthersHaveCrowdedOutIsReadAgain`.
