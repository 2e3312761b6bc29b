# After slow mode was lifted, the Go outbox sat out the old interval

**State:** fixed

**Found** by a model-run tester. A post was refused for an hour, and the operator removed the limit. Neither it nor a new post was saved in 45 s.

**Cause.** The lane slept for the refusal's whole hint, and only `Close` ended that.

**Fix.** A new map wakes the lane. If the post is refused again it is tried once more 2 s later, since the leader may have lacked that map. TypeScript [does the same](lifted-slow-mode-still-waits.md).

**Cost.** Two attempts for each waiting lane and change of the map.

**Test.** `TestAnOutboxGoesOnWhenSlowModeIsLifted`.
