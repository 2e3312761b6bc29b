# One bad block beside a thin spare stopped its bridge

> **Not in.** Thin spares belong to [the unreleased work](../unreleased-work.md), and are not in the product yet.

**State:** fixed before any release had it

**Found** by a model-run tester who read the code, and then reproduced. A seat had kept some messages through a force, and one of their blocks was damaged. A second force had it take its spare back, and its bridge stopped. The shard then waited for that seat for ever.

**Cause.** To make room for the spare, the seat deletes what its refill has brought. It found where that begins by reading the kept records of the last shared period. That read failed, and nothing mends a table of a seat that has not started.

**Fix.** The seat works out each channel's last kept `seq` from the spare, which has the heads and all later records. It reads no record of the database, so it starts, and the table is mended as any other.

**What remains.** A refill stops if it brings the deletion of a message in the damaged block. The table can be mended only once the third seat has refilled, so the shard waits for that, as it does when damage keeps a seat from writing a whole spare.

**Tests.** `TestAThinSpareComesBackBesideDamageInWhatItPins`, which failed first, and `TestARefillGetsPastDamageInWhatASeatHasKept`. `TestForcesRefillsAndRetentionInAnyOrder` takes spares back after random histories and partial refills, and has passed with 1,000 seeds.

**Since then.** Those tests went in 518c9a57, with [the unreleased work](../unreleased-work.md). Commit f05bfba8 has that tree.
