# One user who floods many channels gets light users refused (K24)

**State:** open

**Found** by a model-run tester of the clients' records, on the real programs.

**Cause.** A light user is spared only if the flooder made the channel's last post.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run record-K24-flooder-gets-others-refused`, which is expected to fail.
