# After a kick, a Go watch, listener or follower of state never ended while the backend failed

**State:** fixed

**Found** by a model-run tester. They were still open after 70 s, as in 0.9.0, and each peer had called its backend over 100 times.

**Cause.** Denials did not count while a revoked grant was being replaced, and only an answer ended that state.

**Fix.** They count while the latest call has failed, so the channel ends after 30 s of failures.

A follower of state did not count its denials at all. It now does, by the same rule and at the same pace.

**Cost.** A denied follower asks twice a second. The backend's calls do not back off during those 30 s.

**Test.** `TestWhatAKickedUserFollowsEndsThoughHerBackendOnlyFails`.
