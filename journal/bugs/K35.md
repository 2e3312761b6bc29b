# Several tests had been loosened, or could not fail for what they name

**State:** partly fixed

**Found** by a model-run reviewer of the tests' history. A model-run second reader then checked the restored forms, and every test that was changed from 73bdb78 to 9263a0f.
It ran some with their bugs put back and read the others. It did not run the audit's scenarios, the TypeScript tests or `test/known`.

**Cause.** Tests were adapted to changes of the product, or replaced by smaller ones, and lost a check on the way. One file was overwritten.

## The first review

| test | state | second reader |
| --- | --- | --- |
| The far force; `crowded-door` at 160 peers | The strict forms run: [K32](K32.md), [K27](K27.md) | As strict |
| Refused or unknown sends in the simulator | They fail every scenario but those that overload it, `chaos` and `crowded-door`. `overload-stutter` has the limit of 5 s | As strict |
| `TestABusySenderLeavesADeafBridgeInTime` | It drives the uplink's core, and no longer rests on old seeds | As strict: it fails with its bug put back |
| The next leader's budget; a stuttering follower | The budget must be the same, after 200 ms. The follower has a test again | As strict. The follower's test fails for two of three changes to its guard, and passes if only `full` is dropped |
| The padded query; a ban that a bridge has missed; a denial's 5 s; a tail beside a shard that is down | Strict again | As strict |
| The audit's revocations | In every kind of cut again | As strict, by reading alone |

## What the second reader found looser

Nobody but their author has checked these new forms. "Fails" means that the change named was made, and the test run.

| what was loose | now |
| --- | --- |
| Two tests of the largest message on a slow link were deleted | They are back, in `largest_message_test.go` |
| No test saw a bridge leave out `CountAgainst` | `TestABridgeHoldsNoMoreForReadersThatStopThanItsMemoryAllows` fails without it. Its control has ample memory |
| Nor `KeepKernelQueueShort` | `TestALinksKernelQueueIsShortForAsLongAsItHasReads` fails without either call. It reads the socket's option, and times no delivery |
| The audit bounded a query's reset only from above, and had no story for that | Both sides, also in an answer that is cut short and after another channel's ID. Each bound has stories that fail without it. The exception of [K8](K8.md) stays |
| The audit let a peer's absences and lapses make a stalled channel's start earlier ([K3](K3.md)) | Only stalls do, and two stories fail with the old rule. The earlier start that K3 allows when the peer's own bridge is cut off has no window, and no run has needed one |
| `moveBehindAWall` no longer saw a running move fail when its seat is given back | `TestAMoveThatIsWaitingFailsOnceItsSeatIsGivenBack` fails if the move reports success. It stops the newcomer in place of a wall. The scenario is unchanged, and still restarts the former holder |
| On real sockets, a crowd could retry without bound | `TestACrowdThatOverfillsABridgeGetsEverything` allows 2,048 retries again. Twenty runs, half of them under the race detector, took 196 to 1,461 |
| `TestDiscardingAShardLeavesItsNeighbours` excused any number of batons | It wants one for each writer |

**Runs.** With the stricter checker and seed 2, these held: `force`, `force-alive`, `restore`, `wrong-backup`, `unforced`, `unforced-older`, `all-emptied`, `old-disks`, `two-down`, `cuts` and `peers`.
`storm`, `rollbacks`, `rollbacks-fed` and `phones-stalled` broke `on-time` and nothing else. They ran two at a time beside other tests on four cores, where each needs six.
Played once more, alone on those four, `storm` and `rollbacks` held. `rollbacks-fed` had 8,384 late deliveries, the examples all to phones and up to 4.9 s late, and `phones-stalled` had 9, the examples up to 49 ms late. The cause is not known.
The records of the first fifteen runs have 158 queries that were reset, and 23 subscriptions that began in a stalled channel.

## In TypeScript

Nobody but their author has checked these.

| what was loose | now |
| --- | --- |
| `log.test.ts` took a report of damage at any read, which excused all other reads | Only damage to what `open` does not read may wait: a sealed log's bytes, or the head's heap. Each key must then give `damaged` or its right value. The old form would have `open` read every file, which format 3 is there to avoid |
| Each link's 2 s had become 4 s | It is 2 s for a stall's first 10 s, and 3.2 s after them, when the links take turns on purpose |
| The page's clock was stopped for its crash | The test also runs with the clock going, and posts that are held back |

## Still loose

- The audit's `surges` and its byte limit.
- `stress-refill-on-narrow-links-late` and `record-far-bridge-cut-late` have left only tests of models, with no deadline for a delivery.
- One user for a crowd's devices. The second reader did not check this.

## Second readers of the later changes

Model-run readers compared most tests that were changed from 2e0afbd to 5445fb9 with their old forms, by reading.

| test | verdict |
| --- | --- |
| The three TypeScript tests above | Stricter. The sender's is still weaker than its first form, which had 2 s on each link for a minute |
| `revoked.test.ts` | An expected failure became three real cases. Its wait grew from 3 s to the promised 13 s; the model's test holds it to 1 s |
| A flood of 14 times what a bridge takes, in `sendsim` | It passed for a while, then took 5.03 s and was excused together with a worse case. Each is now expected to fail by itself, with an upper bound |
| `TestAReadThatMeetsDamageIsAnswered` | The old form was wrong, and the new one [too loose](store-read-meets-mending-swap.md). Its third form is judged below |

A model-run reader who wrote none of them compared these at 73bdb78 and f514bc4.

| test | verdict |
| --- | --- |
| `TestAReadThatMeetsDamageIsAnswered` | Looser: it passed with every mending held up for 4 s, so that no read which met damage was answered. It now also wants a first read answered, in one of up to eight new clusters, and fails with that delay |
| `post` in `helpers_test.go` | Each ack is checked as before. But it keeps 200 sends open, where it had up to 3,000, and no other test had over 1,000. `TestThousandsOfSendsAtOnceAreSavedInOrder` has the 3,000 again, on virtual time |
| The crowd's fill | As strict. It is set-up, and every reader checks every message |
| The set-up in `mend_test.go` | As strict. It allows only the error that the test goes on to demand |
| The mock in `transport_test.go` | Stricter. A frozen peer must not answer a second connection either, and the 45 s are now exact |

**The crowd's bound was wrong on real sockets.** `TestACrowdThatOverfillsABridgeGetsEverything` allowed 2,048 retries at any speed. On two cores beside the simulator's tests it took 988, with 6 busy loops more 1,833, and with 14 it failed at 3,579.
Under the race detector on those cores, 5 of 30 runs were over it, with up to 2,353, in 19 to 28 s. In the first three, those on a hint stayed near 1,000. The others, 6, 727 and 2,578, follow how long the starved bridge takes. It now allows 2,048 for each 10 s begun, which is a read's turn.
So a crowd that is through in 10 s has the old bound, and `TestACrowdThatOverfillsABridgeComesBackInTurn` keeps that on virtual time, whatever the machine.

Another model-run reader judged two of these three new forms. That of `TestAReadThatMeetsDamageIsAnswered` is stricter. The crowd's old bound was wrong, but the new one is **looser**, since a slower product earns more retries.
So the retries on a hint have the fixed bound again. The others on real sockets do not. The same reader found the two expected failures that became assertions, for a full disk and a double upgrade, stricter than before.

A third model-run reader found that `TestALinkCannotStartFeedsAsFastAsItLikes` had become wrong once pings passed joins, and that its new form is as strict. So is `TestAForceKeepsAnotherCopyUntilASecondSeatHasRefilled`, whose old set-up no longer tested the wait.
The old set-up of `TestASurvivorThatGoesBadAfterItsCheckKeepsItsDataForAnotherForce` could not be shown wrong. Its assertions are unchanged.
A fourth found the set-ups that ecd3c2c and 6e7d583 changed as strict as before. It could make no test fail by disabling `blankTerm`, which keeps an epoch that is begun again from using a term twice. That was only in memory, and a restart [did defeat it](refounded-epoch-reuses-term.md).

**`TestKnownLateness/K29` was wrong to forbid every refusal,** since its seed 19 [overloads a machine](K29.md), where promise 5 allows one. It now excuses a refusal only if that is `overloaded` with a hint,
the sender's own machine was over 1 s behind at the send, and the deliveries of the 5 s before took at most 1.1 copies each. The post must never be saved, as before. No other test excuses more than it did.
It fails if the hint is dropped, and if the outbox refuses whatever has waited for 1 s. It is looser in that one case, and would miss a product that overloads a machine with something other than copies.

## Fault tests that were changed after they failed

A model-run reader who wrote none of these changes judged them. Nobody else has checked the two tightenings.

| test | was the old form wrong? | is the new one as strict? |
| --- | --- | --- |
| `wasShed`, in `TestKnownLateness/K29` | Yes, for seed 19, going by K29's figures, which were not measured again. Promise 5 allows a refusal under overload. | It was looser than it had to be, since it excused seeds 20 and 39 too. It now excuses only seed 19, and only if every unserved post was shed. That seed stays looser, and its refusals have no upper bound. Other tests still count a shed post as a violation. |
| `TestRandomHostsThatGoBackBehindTheirMarksLoseNothingSilently` | Yes. It assumes that the marks have spread, but took them from applied state that a crash can put back. A loss beyond every mark is the stated limit. | Yes. Its faults, seeds and assertions are the same. The mark differs in 2 of 201 seeds, by one entry each. Seed 1208 has since shifted, and now passes in the old form too, so its failure was not seen again. |
| The epochs of the audit's `interrupted` | Yes. It forces four times, and each force may begin an epoch. | It was looser. Every window began at the backup, so a repeated force could lose a post that the epoch before it had acknowledged. Such a post must now be in the final log, under any ID. The story "a repeated force that loses what the first had acknowledged" fails without that check. |
| A lane with a queued rival payload, in `test/audit/load/send.go` | Yes. It demanded an order across two devices, which is not promised. | Yes, by reading. The checker is the same. The lane keeps to its phone only until its next post is acknowledged, and the order on that phone is still checked. |

**Two set-ups that were changed after they failed.** By reading, a model-run tester found both old tests wrong and both new ones as strict. The second no longer reconciles beside a bridge that is out of reach.

- `TestASubscriptionThatFallsFarBehindTakesOnlyTheNewest` sends 6.25 MiB, and one user gets 6 MiB of a channel's default burst. So it was rightly refused when it took under a quarter of a second. It now raises the burst.
- `restore.test.ts` forked the map by adding a bridge that did not exist, and a cold start rightly waited for that bridge. It now starts it.

**In 0.8.0.** A second reader judged two changes looser, and they stay. The test of a far peer that leaves a stale bridge went with its rule, in Go and TypeScript; [the case that it guarded](jammed-trunks-delay-peers.md) is now later.
And the transcript `holding.txt` allows a dial 20 ms sooner.

## In 0.8.1

Nobody but their author has checked these.

| what was loose | now |
| --- | --- |
| K29's seed 19 excused refusals | It excuses none. The seed has been reshuffled and has none, so this is no fix of K29 |
| The feeds' tests of surges had 50,000 peers | They run with 5,000 too. They had failed only because their audiences assumed the larger number |
| A crowd earned more retries by being slow | Over 2,048 is an expected failure, and the looser bound must still hold |
| The scheduler could hold 1 write in 200, and one for 2 s | It is 1 in 1,000 and 1 s again. [One case](write-waits-when-near-peers-vanish.md) is expected to fail |

The list under "Still loose" stands, with the WebSocket door's pace, `holding.txt`, the TypeScript sender's 3.2 s and the simulator's cost test.
The far peer's test cannot come back without its rule. Its case is now held to 5 s by `follower-jammed` in `TestFaultsBetweenBridgesDelayNobody`, which has been an ordinary test since fdb97931.

`TestACrowdDelaysNobodyOnSmallBridges` was suspected of passing only by its choice of seeds. Its scenario was on time with each of the seeds 1 to 30. Its one failure, of 5.2 s, was not traced.
The [two seeds of `mixed`](flaky-mixed-seeds.md) that had leftover traffic showed none with 160 peers and 40 s of posts. Nothing was done about its cause.

## In 0.8.3

A model-run reader who wrote none of these changes judged them. It ran the first three with a bug put in.

| test | was the old form wrong? | is the new one as strict? |
| --- | --- | --- |
| `TestASeatTakesOnlyItsShareOfABridgeThatOthersHaveFilled` allows one post more in the queue | Yes. A queue takes a post while it is under its bound, so it ends 2,560 bytes over. | It is looser by that post, and its bound for the log is 501 KiB tighter. It fails if the queue's room grows by 5%. |
| `TestABridgeThatAwaitsASeatBacksUpItsOtherShards` waits until the newcomer knows the holders | Yes. Until then the bridge may be a holder with an empty disk, and rightly refuses. | Yes. It fails with its bug put back. |
| The sender in `TestAnErasureUnderClocksThatWereAheadReachesNoLaterPost` repeats an expired send | Yes. The shard's time stays ahead, and real senders go by that. | It no longer checked that two bridges had saved the post, and now does again. It fails with its bug put back. |
| `TestSlowLiveMessagesHideNoDeafBridge` was new, and allowed 3.5 s | | It hid a broken promise. It now wants 2.5 s, and is [expected to fail](phones-busy-channel-hides-deaf-bridge.md). |
