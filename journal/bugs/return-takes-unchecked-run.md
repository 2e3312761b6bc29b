# A TypeScript client that returned after a rollback kept lost messages, and got no reset

**State:** fixed

**Found** by a model-run tester, on real processes, in 12 of 36 subscriptions. The client of 0.9.0 passed the same script, since its join named a place only after a failover.

**Cause.** A place that a read has found has no hash of its own until a message comes. A returning client names it with the hash of the last head that it was told.
A bridge that has yet to follow the channel compares that only at its next beat, and meanwhile pushes whatever follows the place's `seq`.
The client compared such a run only with the place's own hash. So it took the run, and was then on the new chain, where no later check found a fault.

**Fix.** Until its place is confirmed on the present link, the client compares a run with the head's hash too. With neither hash, it waits for a read.

**Cost.** After a failover, a subscription that has had neither a message nor a head gets its next message by a read.

**Test.** "on a new link, a place without a hash of its own takes only what is shown to continue it" failed first.
