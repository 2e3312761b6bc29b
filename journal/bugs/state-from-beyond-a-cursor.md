# A reader that holds state from beyond its cursor is not reset when that is lost

**State:** open

**Found** by a model-run tester in two forms, each in 2 of 2 runs on real processes.

| what the reader did | what lost the write |
| --- | --- |
| After a tail's `reset` it took the entries from an export, as the manual then advised | A second force |
| It applied a follower's changes from a batch whose last event, which has the id, never came. Or it read entries and followed from an older cursor. | A rollback that no bridge detects. A force resets every follower. |

**Why it is open.** A home checks only the place that a reader names. This entry once called that a limit, since the home would otherwise have to reset every reader at every election.
That was too strong. Such a rollback looks like a power cut, which is far rarer than an election. And a client could name the later place too, since it gave that out itself. Neither has been built.
A reset of each tail of state at every force would cover half of the first form, and cost every backend a reload for nothing.

**What is safe.** After a `reset`, drop the shard's entries and tail from the start. Reading the tail on to a new `caught_up` after the export is not enough, since the force can come between the two.
A follower over HTTP applies a batch once its id has come. The manual now gives this advice.

**Test.** `TestAFollowerFromAnOlderCursorIsResetIfALaterReadIsLost` is expected to fail.
