# A restored backup expired by a retention that had been undone

**State:** fixed

A model-run tester set retention far too short, turned it off, and forced the shard from a backup whose seat had moved. None of its ten posts came back.

**Cause.** Until the force the backup is a former seat's data, which was erased up to the holders' cutoff.

**Fix.** A restored copy expires no further than the present map's retention reaches. Other former seats keep the old rule, since the holders have dropped the tombstones before their cutoff.

**Cost.** Such a copy keeps text that the shard has expired.

**Left.** By reading, a restored copy without a seat is still deleted if its shard runs. A force does not say what its survivor has expired.

**Test.** `TestARestoredCopyDoesNotExpireByARetentionThatWasUndone`.
