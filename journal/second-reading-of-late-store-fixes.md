# A second reading of four late fixes in the store

A model that had not written them read four changes of 0.11.2 for losses and wrong answers, and ran the tests of `internal/home` and `test/sim` on them. Three stay, and one was undone.

| change | what was wrong |
| --- | --- |
| [Marks in a scratch file](bugs/channels-compare-bursts-memory.md) | Nothing was found. |
| [Reads without a commit](bugs/store-full-disk-behind-log-stops-reads.md) | [A confirmation could pass for a rollback](bugs/full-disk-read-passes-for-rollback.md). |
| [Posts kept through a force](kept-posts.md) | Undone. The reader found one bug, and a tester two that the reader had missed. |
| [The stored stop](bugs/seats-rollback-skips-bridge-added-since.md) | Its note had no fixture. `TestStoredStopsStillRead` has one now. |

## What held, by reading

- **Scratch marks.** Each page has a checksum, and the heads still move in one batch, so a crash leaves staged records as before. The list is closed only after the rebuild that reads it. A full disk keeps it in memory.
  The wire is the same, and every release sends marks in the order of their names, which a mending now relies on.
- **Reads.** The echo carries the boot, the request and the term, and counts only from a cleared seat. Entries that change the seats have content, so none can be in doubt. A read with an end in time, and an erasure, still wait for a commit.
- **The stop.** No release refuses a data folder for a file that it does not know.

## The rewritten tests

| test | verdict |
| --- | --- |
| Those that only took on `Manifest` and `MarkPages` | Their assertions are the same. |
| `TestAForceFromEqualCopiesSavesPostsWithoutAWholeRefill` | It was stricter, and is now as in 0.11.1 again. |
| `TestReadsOutliveABridgeBesideADiskThatIsTooFullToRefill` | It could only skip. It now waits for a read, checks the answer, and checks that no refill made it possible. The bound of 2.5 s went to a test in the simulator. |
| `TestAShardThatAnAddedBridgeHasStoppedStaysSoThroughARestart` | Stricter: the same scene, and both ways to end the stop. |

`TestAForceKeepsTheDeletionsOfTheCopiesThatItGivesUp` failed in 4 of 50 runs on a crowded machine, and in 3 of 50 with 0.11.1. It stopped the seats while a follower had only logged the deletion,
and such a deletion is dated at the force on purpose. The test now reads from each seat first, and its assertions are the same.
