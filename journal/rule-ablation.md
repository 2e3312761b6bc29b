# Turning rules off, one at a time

[The patch](rule-ablation.patch) applies to 40e63e6d. With it, `ABLATE=hint+limit` turns the named rules off in every Go node, and `ablate/round.py` plays five rigs side by side.
**No rule was deleted.** The regression below was narrowed down here, and [traced and mended later](bugs/choked-bridges-recover-more-slowly.md).

## Why `freeze` became slower than in 0.9.0

[Seats judge seats](seats-judge-seats.md) found it. This is `rig freeze --regions --short-of processor`, cut to 34 s, on an idle machine of 32 cores. Each figure is one run.

| build or switch | what differs from 40e63e6d | slowest delivery in s, seeds 41 to 45 | urgent dials |
| --- | --- | --- | --- |
| 0.9.0 | | 4.2\*, 3.2, 3.3, 3.1, 3.4 | 55 to 113 |
| 40e63e6d | | 6.1\*, 4.2, 3.9, 3.8, 4.5 | 253 to 712 |
| `hint` | The wait before a notice grows with the seat's size and queue again, and any congestion says "stay" (before d0520a18). | 7.2\*, 3.9, 3.2, 3.9, 3.2 | 76 to 138, and 340\* |
| `limit` | A peer has no limit on silence, and gives more time beside a slow standby (before 006109bc). | 6.4\*, 3.3, 3.7, 3.3, 3.8 | 195 to 409 |
| `holds` | No budget for holds | 6.8\*, 4.4, 4.0, 4.8, 4.8 | 268 to 590 |
| `jury` | No timings, findings or limit on a starved election | 4.0, 4.4, 4.3, 4.5, 4.9 | 261 to 434 |
| `dials+door` | A peer ignores its own link's congestion, and keeps a silent standby. The door spreads returns again. | 3.9, 3.5, 4.2, 4.1, 4.3 | 188 to 411 |
| All six | | 3.2, 4.0, 3.8, 3.8, 3.4 | 51 to 148 |

\* These five ran together, first after the build. Each is the worst of its row, and seed 41 was not slow in the next round. So that column does not compare, and **a first round should be thrown away.** Why it was slow is not known.
It still shows that the new build suffers more than 0.9.0 in such a round, with any one of those three switches.

- **The regression is real.** 0.9.0 was quicker on every seed, by 0.6 to 1.1 s on seeds 42 to 45. It is all in the second fault. The slowest delivery after the kill was 1.8 to 2.7 s in every run.
- **The two changes of [one limit on silence](one-deadline.md) are the likely cause.** Only `hint` brings the urgent dials back near 0.9.0's, and the moves for a stale home too: 47 to 124, against 164 to 488, and 0.9.0's 26 to 68.
  The guess is that a notice after a fixed second comes when the peers have already begun to search by themselves. The traces were not read for that.
- `limit` was 0.2 to 0.9 s quicker on all four seeds. That is too few runs to rank it against `hint`.
- The jury and the budget for holds are not the cause.
- With all six, about 0.5 s remain on seeds 42 to 45. That may be noise. The lock's queue and the token have no switch, and were not tried.

5dc45382 has since given a seat time by its size again, which is one part of `hint`. It was not measured here. Nor were `frozen` and `choke`, which are slower than in 0.9.0 too.
Next, play all three cases with 0.9.0, the present build, and `hint+limit`.

## The older rules

None of these was played on the rig, so this says what guards a rule, and not what it gains. The tests are those of the rule's own package, unless the row names a simulation. Each set passed with no switch.

| subject | switch | rule that is off | tests that then fail |
| --- | --- | --- | --- |
| Congestion | `slack` | Beats come less often behind a queue. | `TestAQueueLowersWhatASeatSendsAndCallsBack` and 4 more |
| | `crowdslack` | They do when a large seat fails. | `TestTheLossOfAFullSeatIsMetBeforeItsQueueShows` |
| | `level` | A level delay counts as distance. | `TestAWayThatHasGrownLongerIsNoQueue` |
| | `floor` | So does a lasting one, while there is room. | `TestALongerWayThatWaversIsNoQueueToABridgeWithRoom` |
| | `jammed` | A jammed bridge sends its peers away. | The simulated `TestFaultsBetweenBridgesDelayNobody/leader-jammed`, on 4 of 5 seeds over 300 ms |
| | `invites` | Standbys are invited as there is room. | `TestStandbysGoAtThePaceOfTheSeatThatTakesThem` and 4 more |
| | `callbacks` | Relays are called back as there is room. | `TestAQueueLowersWhatASeatSendsAndCallsBack` |
| Feeds | `outage` | Peers are alerted only if another seat has the home. | `TestPeersAreOnlyStirredUpWhereAnotherSeatMayHaveTheStaleHome` and 3 more |
| Failover | `stay` | A swamped standby says "stay", and sends no notices. | `TestAStandbyHasAPeerStayOnlyIfBothSeatsAreFarBehind`, `TestAChokedSeatHintsOnlyOnceItHasCaughtUp` |
| | `lag` | Waits grow with the peer's own queue. | `TestAPingMayWaitInTheQueueThatBeatsDo` and 3 more |
| | `budget` | Pings and dials share a budget. | `TestAPeerWhoseBridgesAllRefuseDialsWithinItsBudget` and 3 more |
| | `expect` | A peer expects a crowd after a failure. | `TestALostStandbyIsDialledAgainOnlyWhenABeatAllowsIt` |
| | `warn` | Neighbours pass a notice on. | `TestAWarningHasAPeerWithNoStandbyDialOnlyIfItsPrimaryIsSilent` |
| | `ask` | A late primary is pinged before a dial. | **None** in `peer/uplink` |
| Connecting | `line` | A second dial waits while the first is in line. | `TestAPeerThatIsKeptInLineDialsNoOtherBridge` and 3 more |
| | `crowding` | A standby that was turned away becomes urgent. | **None** in `peer/uplink` |
| Gossip | `offers` | Parents are offered as fast as peers answer. | `TestOffersGoOnlyAsFastAsTheyAreAnswered`. The package then ran into its limit of 100 s. |
| | `doubt` | A relay that lost a child is offered last. | **None** in `bridge/roster` |
| | `rest` | An overloaded peer rests. | `TestOnlyAQueueOfItsOwnThatStandsMakesAPeerRest` and 3 more |
| | `ladder` | A parent that speaks may lag. | `TestAParentThatKeepsSpeakingMayLagByABeat`, `TestTheWaitForAParentCountsFromTheBridgesPush` |
| Elections | `stretch` | A starved seat slows its timers. | The simulated `TestStarvationIsNotTakenForAFault`, `TestSeatsOnABusyMachineWaitLonger` |
| | `pulses` | A busy leader puts off an election. | The simulated `TestStarvationIsNotTakenForAFault`, `TestAStarvedLeaderKeepsFollowersThatAreNot` |
| | `slowvote` | So does a voter with a slow disk. | The simulated `TestSlowDisksStillElectALeader` |

The three that no test missed are the first to try on the rig. The simulations and the tests of whole networks were not run without them, so they stay.

**Not reached:** a leader's handover for its disk, the warning to a relay's other children, the probes of late homes, and the rules under Overload, The disk, Snapshot transfers, Rounds, Balance, History, Sending, Reading and Tails. Nor were the ticks of large networks' feeds, or any rule in TypeScript.

## Where the adaptive rules are

Each file explains its rule and its constants. Paths are under `internal/`.

| what adapts | where |
| --- | --- |
| Which sends a leader [refuses](../docs/overload.md) | `home/admit`, `home/intake`, `proto/surge` |
| When a starved or slow seat [gives up the lead](../docs/replication.md#elections) | `home/jury`, and `pace.go`, `pulse.go` and `election.go` in `home/replica` |
| How flushes and snapshot transfers give way to the log | `home/store/share.go`, `home/group/window.go` |
| Which messages wait for a [round](../docs/architecture.md#rounds) | `proto/follow/thrift.go`, `proto/timing/holds.go`, `bridge/feed/source.go`, and `large.go` and `cadence.go` in `bridge/roster` |
| How fast parents and standbys are offered | `pace.go`, `parents.go` and `spares.go` in `bridge/roster` |
| When a bridge slows its heartbeats, or sends peers elsewhere | `strain.go`, `handover.go`, `relief.go`, `hint.go` and `outage.go` in `bridge/roster` |
| How history and tails share a connection | `bridge/history/slices.go`, `bridge/crowd`, `bridge/serving/tailpace.go`, `peer/credit.go` |
| When a crowd's reads wait to ask all homes together | `bridge/feed/inrush.go` |
| When an overloaded peer leaves its meshes | `peer/mesh/rest.go` |
| How long a peer waits for a bridge, and how often it connects | `peer/uplink`, and `connection` in the TypeScript client |
| How many sends a peer keeps in flight | `peer/outbox`, and `sending` in the TypeScript client |
