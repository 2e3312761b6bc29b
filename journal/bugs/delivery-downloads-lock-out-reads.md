# 24 downloads lock every other read and `Subscribe` out of a peer

**State:** open

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** A download keeps one of the peer's 24 places to its end when the link is what limits it, and the wait for a place counts against the caller's 12 s.

**Tried.** Nothing yet: losses, access and the worse wrong answers came first.

**Test.** `test/known/run delivery-downloads-lock-out-reads`, which is expected to fail.
