# A tail that asked ahead could be sent back to the start

> **Not in.** Asking ahead belongs to [the unreleased work](../unreleased-work.md), and is not in the product yet.

**State:** fixed before any release had it

**Found** by a model-run tester who read the code, and then reproduced at a seat. A tail got a `reset` to its shard's start, though nothing had been lost.

**Cause.** A request that follows another gets the quorum's word first, and its place later. If the bridge changes its source in between, that place can come from a seat that has applied more than this one.
A place beyond all that a current seat has means a rollback, and this seat took itself for current.

**Fix.** A seat that has not reached the place gets the quorum's word again.

**Test.** `TestASeatThatFallsBehindATailsPlaceDoesNotResetIt`, which failed first.

**Since then.** That test went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
