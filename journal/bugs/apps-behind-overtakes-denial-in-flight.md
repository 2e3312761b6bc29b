# A Go send with `Behind` overtook a denied send that was still in flight

**State:** fixed

**Found** by a model-run tester. A pipeline sent A without the right to post, and B behind it. The right came meanwhile, so A was denied and B was saved. After A's retry the channel had B, A.

**Cause.** `Behind` leaves the tie between open sends to the outbox, where a denial ended only its own send. [The first fix](behind-overtakes-denied-send.md) covered a send that was made after the denial.

**Fix.** The denial of a post ends all that is queued behind it, also for HTTP callers. Their attempts name its salt, so none can be saved. A deletion among them is refused and not denied, since it takes another right.

**Not taken.** Leaving such a deletion in the queue is unsafe. Once it was saved, a late attempt of a denied post behind it could be saved too.

**Cost.** A post that the new grant covers can be denied with the one before it, and must be repeated. TypeScript has no `Behind`, and its later posts still go on after a failure, as its manual says.

**Test.** `TestADenialEndsTheSendsBehindIt`.

**Also read.** The peer's backstop answers overdue sends as unknown, and leaves them in the outbox. That answer allows them to be saved, and later sends queue behind them, so we found no wrong outcome and changed nothing.
