# What was behind a cancelled post sat out that post's whole wait

**State:** fixed

**Found** by a model-run tester. Under a slow mode of ten minutes, a deletion still waited 45 s after the refused post before it had been cancelled.

**Cause.** The refusal's wait was kept by the lane, which did not know whose it was.

**Fix.** The lane knows the post for which it rests, and wakes when that leaves. A new map wakes it too, since that may have lifted the limit. A reconnection does not, since the limit still holds.

**Cost.** One more attempt for each resting channel when the map changes.

**Test.** "… ends the wait that a refused post has put on its channel" in `sender.test.ts`.
