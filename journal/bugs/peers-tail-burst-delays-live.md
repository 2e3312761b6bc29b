# A burst in many shards made a tailing peer's live messages 9 to 12 s late at 2 Mbit/s

**State:** fixed

**Found** by a model-run tester of the clients' fixes. It came from the fix of [apps-tail-of-many-shards-late](apps-tail-of-many-shards-late.md), before which they took 5.0 to 5.4 s.

**Cause.** A request used to hold three times what it was likely to bring. With shares it held only as much, so the whole room could queue ahead of live messages.

**Fix.** The answer is limited to a third of the share. The find takes 5.1 s again, and the tail of 128 shards still 3.2 s.

**What remains** is older: quiet shards widen the room whatever the link, so 1.3 MB can come at once. [Promises](../../docs/promises.md#where-the-5-s-are-missed) has it with the catch-up's lateness. A bridge of 0.4.0 ignores the limit.

**Cost.** With many shards, a picture of over 24 KB takes one more request.

**Test.** `TestMoreRequestsAtOnceBringNoLargerBurst`, which fails with the third put back. A test that timed the messages on a narrow link told the two apart only half the time, and was not kept.
