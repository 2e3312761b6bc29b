# Under retention, damage in a refill cost the bridge all its data

**State:** fixed

**Found** by a model-run tester who read the code, and then reproduced with one bad block in the messages that a seat had kept through a force.

**Cause.** A seat cannot mend a table from one that has swept further than its own cutoff. One that is being refilled has no cutoff yet, so no seat would ever do. If the refill needed that table, the bridge set its whole database aside, and refilled every shard.

**Fix.** Such a seat has nothing that counts, so it gives up what is staged and begins its own refill again. Beside a thin spare, it takes that back first.

**Test.** `TestARefillThatMeetsDamageUnderRetentionCostsNoOtherData`, which failed first with a spare and without.
