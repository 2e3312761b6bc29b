# A post that crossed a bridge's goodbye ended unknown, not denied

**State:** fixed

**Found** by CI, where `TestARevokedUsersPostIsDeniedThoughItsBackendFails` failed once. Here it failed 1 of 300 runs. The test was right.

**Cause.** A bridge ends a revoked user's link at its next beat. An attempt that was on its way got no answer, so the peer had to hold it in doubt, and no other bridge would let it in to ask.

**Fix.** The roster knows the highest attempt of each link that it has passed on, and its goodbye says so. The peer closes the later ones. This holds for every goodbye of the roster's, such as a drain's. The simulator uses it too, so its checker would see a denied post that was saved.

**Cost.** One field in `Problem`, which older releases skip.

**Test.** `TestAPostThatCrossesARevokedUsersGoodbyeIsDenied` posts every 10 ms across the goodbye. It failed 5 of 5 runs before.
