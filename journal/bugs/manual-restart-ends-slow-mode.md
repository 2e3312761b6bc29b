# Restarting one bridge ended every user's wait in slow mode

**State:** fixed

**Found** by a model-run tester. Under `--slow 1h`, a restarted bridge took the lead back and saved a user's second post 6 s after the first.

**Cause.** The waits were only in memory, and a seat knew only of the posts that it had applied since its start. It also kept the end of each wait, and not the time of the post, so easing the mode began a whole new wait.

**Fix.** A seat notes when each user posted. If it has started or been refilled within a channel's wait, it reads the channel's recent posts from its store before it admits one.

**Cost.** The first post waits for up to 4 MiB to be read. If there is more, the seat reads on between its other work, and meanwhile refuses the channel's posts with a hint of a second. The store does not say when the mode was set, so after a restart earlier posts count too.

**Test.** `TestSlowModesWaitsOutlastARestart` in `internal/home/group`, and `TestAnEasedSlowModeCountsFromTheLastPost` and `TestALongPastIsReadBetweenOtherWork` in `internal/home/admit`.
