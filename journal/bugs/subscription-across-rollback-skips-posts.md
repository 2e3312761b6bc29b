# A Go subscription that started across a rollback skipped new posts, with no reset

**State:** fixed

**Found** by a model-run tester's record of clients. A call through a gateway named channels of two shards. One home answered just before the hosts were rolled back, and the other just after.

**Cause.** A home's answer vouches for the live window that the peer had when it asked. A new subscription noted the window only when all its homes had answered. So the answer from before the rollback vouched for the window from after it, and the lost head was never checked.

**Fix.** The window is noted before the request, as a catch-up does. The same goes for a channel whose home had stalled. A peer's first map no longer counts as a new window, or each channel that was added before it would cost a second read.

**Cost.** One more read for a channel whose window starts afresh during the call.

**Test.** `TestAPlaceFromBeforeItsWindowStartedAfreshIsCheckedAgain` failed first.
