# A locked-out peer that posted often refused its posts after 12 s

**State:** fixed

**Found** by a model-run tester. With a backend that hung, 469 of 697 posts ended as refused, and not as denied within 3 s.

**Cause.** Sends share one wait for the backend. Nothing woke the peer at its end, and the next send began another for all of them.

**Fix.** The wait's end is a deadline, and a request first denies those that have had their wait.

**Cost.** None.

**Tests.** `TestLaterPostsDoNotPutOffALockedOutPeersDenial`.
