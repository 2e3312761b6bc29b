# A mobile listener heard the same signal again at each return from the background

**State:** fixed

**Found** by a model-run tester, in plain use.

**Cause.** Each time in the foreground opened a new listener, which had forgotten the signals' stamps.

**Fix.** It stays open and unread in the background, as a watch does. Subscriptions and followers go on from their cursors, and so had no such bug.

That first made it tell of a stall at each return, since its wait for an answer ran on in the background. The wait now begins anew.

**Cost.** None.

**Test.** `TestAListenerHearsOnlyNewSignalsAfterTheBackground`.
