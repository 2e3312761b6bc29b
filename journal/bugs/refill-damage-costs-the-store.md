# Under retention, damage in a refill cost the bridge all its data

**State:** fixed

**Found** by a model-run tester who read the code. It showed in a test of three seats, with one bad block in what a refill had staged.

**Cause.** A seat cannot mend a table from one that has swept past its own cutoff, and a seat that refills has no cutoff yet. So it set its whole database aside, with every other shard.

**Fix.** Nothing that such a seat has counts yet. It ends the transfer, drops what is staged, and refills that shard again.

**What failed.** The first try waited 15 s for the stuck transfer, and held up all mending. The transfer now stops waiting once it is unwanted.

**Test.** `TestARefillThatMeetsDamageUnderRetentionCostsNoOtherData` failed first.

**Cost.** None. A seat that has an older copy and is stuck in this way still sets its database aside.
