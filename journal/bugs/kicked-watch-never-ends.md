# After a kick, a Go watch or listener never ended while the backend failed

**State:** partly fixed

**Found** by by a model-run tester. They were still open after 70 s, as in 0.9.0, and each peer had called its backend over 100 times.

**Cause.** Denials did not count while a revoked grant was being replaced, and only an answer ended that state.

**Fix.** They count while the latest call has failed, so the channel ends after 30 s of failures.

**What is left.** A follower of state does not count its denials, so it stays open. The calls do not back off. Neither has a test.

**Test.** `TestAKickedUsersWatchEndsThoughHerBackendOnlyFails`.
