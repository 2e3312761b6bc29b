# A Go watch's loop outlived its context

**State:** fixed

**Found** by a model-run tester. A reader that was behind still took events 30 s after its context had ended.

**Cause.** The context was looked at only when no event was ready.

**Fix.** Watches and subscriptions look at it first. The events stay for a later loop, so this costs nothing.

**Tests.** `TestAWatchEndsWithItsContextAlthoughEventsAreReady` and `TestASubscriptionEndsWithItsContextAlthoughEventsAreReady`, which failed first.
