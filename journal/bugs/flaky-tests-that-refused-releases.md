# Four unsteady tests, three of which failed CI

**State:** fixed

**Found** by CI, and reproduced on 0.9.0 by a model-run reviewer, whose counts these are.

| test | failed | cause | fix |
| --- | --- | --- | --- |
| `TestHealingOverwritesACopyFromBeforeAForceOnlyIfTheForceLostNothingOfIt/lossless` | 7 of 185 | A new shard logs one entry to raise its feature level. The test could stop a bridge that had not applied it, and the product then rightly kept that copy. | `startOnDisk` waits for the entry. None of 429 runs failed. |
| `TestAMigrationThatIsCutShortLosesNothing` | 6 of 230 on crowded cores | A background sync passed the hook's check as the start ended, and copied the disk after the test had saved more. | The hook holds a lock. None of 360 runs failed. |
| Any e2e test | | The lab took port 15000 without reserving it. | [It reserves its ports](flaky-ports.md), and CI gives each test program a network of its own. |
| "opening a channel whose unread posts have expired clears its count" | 3 of 10 | The test set a device's marker back, but the page had sometimes saved that marker on the network, which corrected it. | The test waits for the saved marker and clears it. |

The last was steady in the other runs only because of a bug of the page. A marker that passed expired posts had no record to take its time from, so it was not saved for the user's other devices.
It now takes the time from the watch's head, and the test's wait for the saved marker checks that. The test then passed 21 runs of 21 on crowded cores.

**Cost.** None.
