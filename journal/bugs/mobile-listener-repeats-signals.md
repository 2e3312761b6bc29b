# A mobile listener heard the same signal again at each return from the background

**State:** fixed

**Found** by a model-run tester, in plain use.

**Cause.** Each time in the foreground opened a new listener, which had forgotten the signals' stamps.

**Fix.** It stays open and unread in the background, as a watch does. Subscriptions and followers go on from their cursors, and so had no such bug.

**Cost.** None.

**Test.** `TestAListenerHearsOnlyNewSignalsAfterTheBackground`.
