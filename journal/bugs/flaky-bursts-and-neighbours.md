# Tests failed beside busy neighbours, or only under the race detector

**State:** fixed

**Found** by [a soak](../steady-ci.md) and by a run of CI on a machine whose load was about 130. No limit, seed or assertion has changed. The product has changed only for the test of gateways.

| test | cause | fix |
| --- | --- | --- |
| `TestAPeerJoinsTwoThousandChannelsOverSeveralCallsAndNoMore` | Its set-up made 1,400 sends at once and wanted none refused. A peer rightly refuses one that has waited a second. | `cluster.SaveAll` follows the refusal's hint, and fails on any other error. Two more set-ups use it. |
| `TestABurstIsSavedInOrderAndARepeatNeedsNoBudget` | A starved home refused send 896 of 1,000 as overdue. | It runs before its package's parallel tests. So does `TestOneClientSendsSteadilyAndThenInABurst`, whose send 627 was refused. |
| `TestAMoveFrom2ShardsTo128KeepsTheExportAndTheBans` | Three starved bridges with 384 seats left a shard unanswered for 30 s, and the export said so and stopped. On one crowded core the network did not even start. | It runs before the parallel tests. It took 23 s when run by itself. |
| `TestAnEpochBeginsWithoutTheTextThatASearchOfSeveralTurnsHasFound` | It waits 60 s for 2.4 GB to be hashed. | The same. |
| `TestASoundSeatKeepsItsDataFromAWrongLeadersSnapshot` | A snapshot was still being copied after 60 s. Saving its posts had taken 71 s. In a run that passed, the same steps took 7 and 10 s. | CI runs its package with no other on its processors. |
| `TestPhonesPlayEveryOpOnThreeMachines` | Eight deliveries took up to 5.5 s. The lab's report marks sender, bridge and reader as starved in all eight, and acks took 557 ms before any fault. | The same. |
| `TestAnErasureThatReturnsAfterAForceDeletesWhatOnlyTheForceHasSaved` | Started in a script's background without `go test`, the test program passed an ignored SIGINT on to a node, which then outlived it. | The rig handles SIGINT as it does SIGHUP. |
| `TestAFloodIsRefusedBeforeItsWorkAndLeavesRoomAndNoTrace`, and two tests of `statefeed` | They read their own counters without the lock. | They take it. |
| "a watch resets a read marker that a force has lost", in `faults.test.ts` | It failed 3 runs of 24. Another watch kept a bridge following the channel, so a returning watch could rightly get a head from the middle of three new posts. | That watch is closed, and every bridge has applied the posts before the return. None of 59 runs failed. |
| `TestAUsersLimitsDoNotMultiplyWithTheGateways` | It failed 2 runs of 84. Gateways round their shares of a user's surplus by chance, so each look may leave one place too many. `ShedAfter` had grown from 4 s by about 10, which left fewer looks in the test's 30 s. | A gateway rounds up from its fifth look, which can send a few devices too many away once. The test keeps its 30 s. |
| `TestAPeerThatReturnsSoonIsServedFromMemoryInOneRoundTrip` | It counted a third write once in CI, and never in about 180 further runs. It counted on all of the peer's connections for 120 ms, and traces show that the next write is always the standby's handshake, at a random moment within 2 s. | It counts on the connections that the peer had when it subscribed. |
| Dozens of tests at once | Go's build cache had grown to 61 GB and filled the disk, so bridges refused sends. | With `CI=true`, `.ci/run` empties that cache if under 30 GB are free. |

Those that failed for want of processors would still fail on a machine as starved as that one. Their packages now have processors to themselves in CI.

**Cost.** The tests that run alone add about 30 s to each run of `test/e2e`.
