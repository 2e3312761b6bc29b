# A reader that holds state from beyond its cursor is not reset when that is lost

**State:** limit

**Found** by a model-run tester in two forms, each in 2 of 2 runs on real processes.

| what the reader did | what lost the write |
| --- | --- |
| After a tail's `reset` it took the entries from an export, as the manual then advised | A second force |
| It applied a follower's changes from a batch whose last event, which has the id, never came. Or it read entries and followed from an older cursor. | A rollback that no bridge detects. A force resets every follower. |

**Why no design helps.** A home can only check the place that a reader names. A rollback that no bridge detects looks like an election, so to vouch for what a reader got elsewhere, it would have to reset every reader at every election.
A reset of each tail of state at every force would cover half of the first form, and cost every backend a reload for nothing.

**What is safe.** After a `reset`, drop the shard's entries and tail from the start. Reading the tail on to a new `caught_up` after the export is not enough, since the force can come between the two.
A follower over HTTP applies a batch once its id has come. The manual now gives this advice.
