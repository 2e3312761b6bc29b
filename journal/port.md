# Bringing f05bfba8 back

One revert of 518c9a57, resolved hunk by hunk. Where both lines had mended one bug, main's version stayed: watch resets, loans, sliced pages, the mesh's rest, denials, a read that leaves a cut-off bridge, the replacement of an issuer.

## Decisions

**Lanes.** f05bfba8 had one for each channel, user and kind. Main promises one order for a channel's posts and deletions, and `TestADenialEndsTheSendsBehindIt` checks it. A lane is now a channel, a user, and whether it is state. That test is unchanged. The cost is f05bfba8's `journal/deletion-lanes.md`: in Go a deletion still waits behind a post that slow mode holds. `Behind` compared channels, and now compares lanes.

**`except` at an earlier bridge.** f05bfba8 called this a limit: the holder picks the bridge. A feature level cannot help, since the earlier bridge never asks. But every release refuses a JWT with a `crit` header. So a grant with an exception must carry `"crit": ["except"]`, and this release refuses one that does not. A backend therefore cannot ship the unsafe form. Nesting the rights under a new claim would work too, but would change every grant's shape.

**A ban by prefix.** f05bfba8 failed the call only if an earlier bridge answered with a receipt, after it had saved a wrong ban. One that was down went unnoticed. Now `Fresh` carries the shard's level, and a bridge takes such a ban only when every shard is at level 2. Asking all bridges first would have failed whenever one is down. The check of receipts stays for bridges without seats. It took main's bound receipts for misreadings, and now looks for a signature over the misread ban.

**Small reads** were redone on main's `history`: one check of rights for all of a read's channels, and no turn for small pages. They still enter their flight through a line, since a read that is shed must not wait at a lock.

## Main's rules
| rule | change | test |
|---|---|---|
| 1 | An agent's warrant has `UntilMs`. | `TestAnAgentsWarrantSaysWhenItsRightEnds` (failed first) |
| 2 | `banIn` uses `HoldsIn`. `LosesToPending` took a final ban of "club" for one under "club". | `TestADenialNamesABanUnderAPrefix`, `TestAFinalBanOfOneChannelDoesNotConfirmAPendingBanUnderItsName` (failed first) |
| 2 | A stranded bridge does not deny an agent for a user's pending ban. | `TestAStrandedRosterDeniesAnAgentOnlyForAUsersFinalBan` (written after) |
| 8 | State reads and listenings consult the backend. | New cases in `regained_test.go` and `false_denial_test.go` (five fail with the change taken out) |
| 9 | Listenings and boards are in the footprint; reads of state in `readRoom`, and their pages in the history's holds. The bytes are estimates. | `TestListeningsThatDoNotFitSendThePeerAwayWithAHint` (failed first), `TestFollowersOfStateCountAgainstTheMemoryForReads` (fails with the change taken out) |
| expiry | The roster's sweep ends held reads of state. | `TestAFollowerOfAQuietChannelLearnsOfItsGrantsEndInTheTimePromisedToASubscriber` |
| paused bridge | A page of state passes `CheckDate`. Signals do not: they are unsaved. | none |

A wrong guess: my first test of the expiry wanted the follower denied within a second of a subscriber. The bridge denies both at the same instant, but a read then waits for a call of the backend, which can take a second more. The test now uses the promised 5 s.

## Dropped, with their tests
- Tail-ahead and `base/pipeline`: speed work (`TestATailThatCatchesUpAsksAheadOfItsAnswers`, `TestStepsRunInOrderUntilOneFails`).
- The deletions' lane (`TestADeletionIsNotRefusedWithItsSendersSlowModePost`).
- f05bfba8's replacement of an issuer (three tests), its late read (one), and its rest of a starved peer (two cases): main has its own.
- The order of a force's preview (one test).
- Healing's notes (two tests). For some seconds after a shard loses its leader, status still says "another bridge gets it in". The fix matched the notes' text, in `home/healer`. It is a lead.

## Main's tests that changed
- `TestAnOverdueSendTakesOnlyItsOwnChannelWithIt` is `…OwnLaneWithIt`, with two more cases. `TestAPushThatWaitsLosesItsPayloadToADeletion` and `TestALoanEndsWithItsGrant` have more cases.
- `TestKnownCrowds` is `TestCrowds`: K34 must pass now. `Example_directMessages` is `examples/direct-messages`, with a test.
- These follow f05bfba8's changes of design, and are not as strict in the same way: `TestAQueueLowersWhatASeatSendsAndAllows` (standbys are now invited by the seat that takes them, see `spares_test.go`), `TestNoBridgeMayHoldAClubsTalkOrAPostAfterSilence` (a busy bridge may hold a large channel's first post), and the door's rate in `TestTheNewestWebCallerGoesFirst…` (20 for 10).

## A check in the simulation that was wrong (someone else must check this)
`TestKnownLateness/K29`, seed 39, failed with "traffic does not die away": 1,357 frames other than beats between 66 and 75 s. Two relays had begun to rest at 54 s, under the returning crowd. Ten seconds later their leaves tried to go back, up to `maxReturns` times for each channel: 497 grafts and 303 prunes, over by 72 s. That is main's design, and the port only reshuffled the run. `settlingFrames` allowed for a resting peer's own return, but not for its children's. It now counts each refusal by a resting peer. The run must still end such traffic within `settleTime`, and is then judged with no allowance. No seed or limit changed.

## Tried against the released 0.8.4 (three bridges, one run)
With no bridge or two of three upgraded, `revoke --prefix` failed after 12 s with "upgrade all the bridges", and status showed no ban. With all three it took 0.4 s. A grant with `--except` was denied by the 0.8.4 bridges for its `crit` header. After the upgrade it posted to `general` and was denied `staff`.

## A leak that the merge made
`TestABridgeKeepsToItsMemoryBudget` failed three times of three, with 427 to 497 MiB against 256. Main shares a large run's encoding even among a few links. f05bfba8's workers forgot their encodings only after a turn that had letters. Together they kept every large post. Both hunks looked right alone. After the fix the most was 211 MiB. `TestALargeRunForOneLinkIsNotKeptPastItsTurn` fails without it.

## Tests with a backup of their own
Two tests in `backup_link_test.go` failed once seats turned away a backup that lacks the shard's level, because their hand-made inquiry named none. They and `TestARevokedBackupIsToldOfNoMoreDeletions` now name it. No assertion changed.

## TypeScript and the page
The same rule held: where both lines had mended one bug, main's version stayed. That covers sending, denials and the page's refused posts.
Tabs, the stored outbox's writes, state, signals, `except` and `act_for` came back. A lane is what it is in Go.

- A deletion passes any post that the bridges have refused for now. Main did that for a low disk, and f05bfba8's two tests of slow mode needed it too. Go does neither, which is a lead.
- f05bfba8's additions to `sender.test.ts` and `race.test.ts` tested its own sender, and went with it.
- Its page test of retry and discard went, since `page-refused.test.ts` checks the same across reloads.

[State](state-on-main.md) has an entry of its own.

## Quick tests
The rigs that start a network skip their test unless `SHARDLINE_ALL_TESTS` is set, so a new test of that kind needs no mark. Other slow tests call `slow.Test`.
`-short` was not used, since the race job already gives it another meaning.

## What it cost the saving of posts
`BenchmarkSaveFlatOut` with 500,000 posts on 32 cores, three runs each in turn: 30,700 to 33,800 posts a second in 0.8.4, and 33,200 to 34,500 with the port and the new recovery. That is no difference. The gains in crowds were not measured again.
