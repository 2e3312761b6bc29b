# A survivor deleted the spare that held its copy

> **Not in.** Thin spares belong to [the unreleased work](../unreleased-work.md), and are not in the product yet.

**State:** fixed before any release had it

**Found** by a model-run tester who read the code, and then reproduced. A seat was refilling after a force, beside a thin spare. The survivor then lost its disk, and a second force named this seat. It deleted its spare, which was the shard's only copy.

**Cause.** Two things begin when such a seat hears of the force. It asks to be started again, which takes the spare back, and it queues the survivor's check. That check first deletes any thin spare, which is right for a seat that has not yet given its copy up.
With one shard the restart nearly always came first, so the test of this case passed. A bridge restarts its seats one after another, so with more shards the check has more time.

**Fix.** A seat whose copy is only in its spare queues no check. The seat that starts in its place does that.

**Test.** `TestASurvivorKeepsItsThinSpareUntilItHasTakenItBack` holds the restart back, and failed first.

**Since then.** That test went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
