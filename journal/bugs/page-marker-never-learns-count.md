# The chat page counted deletions as unread

**State:** fixed

**Found** by a model-run tester who read the code. A read marker without a count of posts showed two later deletions as two unread posts.

**Cause.** A marker has no count if an earlier release stored it, or if the reader left the channel before its first head came. It learned one only when the channel was opened again.

**Fix.** It takes the count of any head at its own `seq`. If the channel has already moved on by then, all later records still count as unread until the channel is opened.

**Tests.** "a marker that was set before any head came" in `room.test.ts`, which failed first.
