# Are the replaced tests as strict?

A second reader, a model that wrote none of 0.9.0, compared the tests of 0.8.4 (265ea11b) with those of 9a6f4e13. It listed the 68 names that had gone, and read the changed assertions.
A verdict rests on reading unless it names a run. Of the lab, it read only the checks and the tests of faults.

## The audit's `force-alive`

The checker already failed a lost acknowledged post, an unmarked post that was repeated or out of order, one first ID twice, and most false marks. Five faults were planted in small records and passed. Each fails now, and has a case in `check_test.go`.

| fault that passed | what the checker now wants |
| --- | --- |
| A post that a subscriber had read, but whose ack was lost, is not recovered | Every post that anybody saw is in the final history. |
| A post comes back without its mark, and its sender has no later one | A post that is saved after the force has a mark, or a send that can have saved it. |
| A first ID has the right time and another `seq` | Within one epoch, the IDs are equal. |
| A post from just after the force is marked, and passes for a postponed one | It was first sent before anything of its epoch was known. |
| The scenario strands nothing, and so proves nothing | A recovery saves at least one post. |

`force`, `force-alive` and `strays` were then run once each, with seed 1 and 80 posts a second on three cores. Their records hold under the stricter checker. `force-alive` recovered 77 posts, and `strays` postponed 5. The other scenarios with forces have not been run under it.
Faults were also planted in that record of `force-alive`, one at a time:

| planted | caught |
| --- | --- |
| A recovered post is lost | 9 of 9 |
| It has no mark | 9 of 9 |
| It is there twice, once unmarked | 9 of 9 |
| Two have one first ID | 9 of 9 |
| A post from after the force is marked | 17 of 17, of which 8 were from the force's last seconds |

The checker still cannot catch a false mark on a post that was sent during the outage, and that nobody saw before the force. The survivor's log may truly have had it.

## Where strictness was lost, and is back

- **The simulation's `settlingFrames`.** The change is right: a leaf's tries to go back to a resting parent are the design of 0.8.4. The traffic must still end within `settleTime`, and is then judged with no allowance.
  But each refusal now earns its own allowance, so nothing bounded their number. With `maxReturns` at 100 in place of 4, the runs of K29 still passed. `TestALeafGivesUpOnAParentThatKeepsRefusing` fails then.
- **`TestABridgeIsNotRetiredWhileItHasPostsToHandIn`** had a case for a closed store, and its successor has none. The sifter now answers for that. `TestAClosedStoreCountsAsUnsifted` covers it, and fails without the rule.
- **`TestADeposedLeadersFailedPostsStayOutIfNoBridgeRemembersItsSuccessor`** was still expected to fail, though it asked for what [no design can give](bugs/force-follower-keeps-back-last-posts.md). `TestALeadersLastPostsAreDueIfNoBridgeRemembersASuccessor` asserts the limit.

## Less strict, since the product has changed

| test | what is no longer wanted |
| --- | --- |
| `TestStrandedPostsIncludeTheLoggedOnesThatAreNotKnownToBeReplaced` | That a logged post stays out if the survivor had applied a later time. The rule went with the hand-in, so a recovery can save more sends that ended unknown. The promises allow that. |
| `TestNoBridgeMayHoldAClubsTalkOrAPostAfterSilence` | That a large channel's first post after a silence is never held. [That was chosen](headroom.md). |
| `TestARestoreFromAnOldFolderKeepsItsRunningPeers` | A reset to the fork. No bridge remembers the shard there, so it now wants one to the start, and checks what follows. |
| `TestAForceJustAfterASecondHistoryReturnsAsksWhichIsToStay` | That the force asks, which was expected to fail. Its successor wants all 25 posts of both histories. |
| The lab's excuse for a peer that returns | That a delivery is timed while the peer still waits to be subscribed, for up to 30 s. The wait counts as catch-up, and the report counts the deliveries that only this excuses. |
| The limit on a failover's handshakes | See below. |

A failover's limit was 2.5 handshakes for each peer that moved, and is 1.15 for each link that ended. Over eight seeds, 0.8.4 took 1.06 to 1.14 for each link, and today's tree 1.00 to 1.08. The old limit amounts to about 1.25, so the new one is tighter on average.
It would not notice standbys piling up on one seat, which `spares_test.go` covers. All eight of today's runs also keep the old limit.

## As strict, or stricter

| test | why |
| --- | --- |
| "over ws:// a changed span hides no message" | It was expected to fail. The client now refuses such a URL, and the new tests show that it dials none. |
| The lock of a clone | It was expected to fail. The new tests pause the holder before each call, and want no confirmed write lost. |
| `TestAParentCannotHideACycle` | It was expected to fail, for a limit. The test beside it now also wants the cycle to form, and each message to come. |
| `TestABackupFromBeforeTheUpgradeKeepsItsCountsOnANewHost` | It asserts what it used to skip. Its setup had an entry that no such backup can have. |
| `TestDeletedTextLeavesADamagedTableOfASpare` | It asserts what it used to skip, for two kinds of damage, and wants the other posts kept. |
| `TestOutsidersWordsMoveNoShard` | The old one wanted two outsiders believed. Now three are not, and a holder is. |
| `TestABridgeThatHasMissedADropKeepsAUserOutOnlyUntilItHasTheMap` | The old one was expected to fail, for a limit. This wants "unavailable", and then a welcome from every bridge. |
| `TestARestoreErasesAgainWhatWasErasedSinceItsBackup` | No assertion changed. It removes the new note of erased IDs, which would have let it pass another way. |
| `restore.test.ts`, `TestDataThatIsDamagedAfterAForceGoes` | Only their setup changed, by a `--yes` and by a wait for the third seat. |
| `TestTheNewestWebCallerGoesFirst…` | Its rate is doubled since a web handshake now costs two. The door lets in the same ten callers a second, and the limits are unchanged. |
| `TestAQueueLowersWhatASeatSendsAndAllows` | Its case of another seat's queue is now in `TestStandbysGoAtThePaceOfTheSeatThatTakesThem`. |
| `TestKnownCrowds`, `TestKnownShortPauses…`, `TestAShortDiskKeepsARecord…` | They assert what they used to skip. |
| Kept copies: unfinished refills, two folders, a former follower's log | Each has a successor in `sifter_test.go` or `idlecopy_test.go`, which wants the posts themselves. |
| Hand-ins: order, limits, deletions, erasures, damage, a second force | Each has a successor that runs the recovery. Those in `group` run it twice, and want nothing added. |

## Gone with their feature

- **Senders' repeats:** `recent_test.go`, `admit/repeats_test.go`, and their tests in `group`, `outbox`, `e2e` and `stranded.test.ts`. Tests of both clients now want no repeat, and `TestAnOlderClientsRepeatOfAnAcknowledgedPostSavesNothing` covers old clients.
  Their promise, that a stranded post precedes its sender's later ones by `seq`, now goes by first ID.
- **The force's guesses at who hands in:** most of `unheard_test.go` and `operate/damaged_test.go`. Every bridge now sifts, and `TestPostsThatAreGivenUpStayOutAfterARestart` covers a deliberate restore.
- **The refusal of a second tab,** since tabs now share a client.

## Changed after that check

- `TestAFewLargeMessagesCostADescendingReadFewRoundTrips` allowed exactly the ten round trips that its read takes, in 0.8.4 too, so a timer of 3 ms once failed it. It now allows 20 ms more, and an eleventh round trip still fails.
- The group's `awaitTombstones` leaves out the erasure with which `erase` now begins.
- [Some tests of restores](unheard-histories.md) wait until the bridges have heard the lost post.

A third reader, a model, found the first as strict as before. It found that my first `awaitTombstones` was content with the opening erasure, and that one restore test had lost its reader in the restored history. Both are mended.

## The changes of 0.10.0

A model-run reader, which wrote none of 0.10.0, read every change to an existing test, transcript or checker from 0.9.0 (a5f5841e) to 7f5d7d96.
It left out 8bb2296e, which another reader had, and tests that were only moved or follow a new signature. The verdicts rest on reading alone.

| test | change | verdict |
| --- | --- | --- |
| The simulation's `checkCosts` (9ba4063d) | If the warm-up's last second had a handover, those of the next second are excused. | **Loosened without cause in the product.** It was changed after 17 of 40 seeds failed, and it excuses any handover in that second, whenever it began. A longer warm-up would do the same, so the loss is small. Its new check that no seat is found slow is stricter. |
| `TestALeaderDeletesTheFirstCopyOfARetry…` (d5db9230) | It polls for two posts in place of one. | **Loosened without cause.** While the second is withheld, it no longer sees whether the first is served with its text. It can ask for both pages. |
| `TestOnlyASeatThatHearsTheThirdWarns…` | A small shard's peers are told at 2 s, not 1.6 s. | Looser on purpose: the wait is fixed now, and shorter for a large shard. |
| `TestAStandbyHasAPeerStayOnly…`, `TestAChokedSeatHintsOnly…` | Only a standby that is far behind keeps a peer. | Changed on purpose, with more cases. |
| `stall.txt` | A large send's first repeat comes 1.5 s later. | Looser on purpose, to spare a narrow link its copies. |
| `partition.txt`, `partition-sending.txt`, `TestAQuietPeerHedgesOnly…` | A Go peer may dial 20 to 24 times in 20 s of a cut, not 5 to 9, and hedges across it. | Looser on purpose. It must now be attached in 1.4 s, not 4.1 s. |
| `TestANewGrantEndsTheWaitAfterADenial` | Its setup adds a refusal. | As strict. A dial that timed out no longer causes the wait. |
| `spread_test.go`, `webspread_test.go`, `TestTheNewestWebCallerGoesFirst…` | A crowd is neither held still nor spread out, and web callers go in order. | Gone with their feature. `crowd_test.go` wants senders first, and a short queue for the processor. |
| `TestRepeatedCrowdsHoldALoneCaller…` | A caller waits for those before it, not for at most one spread. | Looser on purpose: the wait now grows with the crowd. Its successor has one size of crowd in place of two, and tighter limits. |
| The lab's returns (cc15f56d) | One that is cut short is timed until the next absence, not until the next return is complete. | The figure is smaller by design, and cannot be compared with 0.9.0's. The old one is reported beside it. The check is stricter, since a slow return now fails the run. |
| The lab's `phone/frames_test.go` | It is deleted. | Gone with its reader. Phones use the link's own. |
| `TestDeletedAndExpiredTextLeavesASeat…`, `TestALinksKernelQueueIsShort…` | The full disk has 100 MiB free, not 400, and a read's queue at most 32 KiB, not 64. | As strict, or stricter. |
| `TestFailoverTimesWhileStarved`, `TestALostStandbyIsDialledAgain…`, `dialler.test.ts` | The limits fall from 6.5 to 2.85 s, from 3.9 to 3.5 s, and from 7 to 6 dials. | Stricter. |
| The roster's posts in `erase_test.go`, `meshless_test.go` and `cadence_test.go` | They bear the present time. | As strict. An old post would no longer be held. |
| `wide.test.ts` | Its runner allows 300 s. | As strict. Its limits are in virtual time. |
| `jammed-leader`, the sleeper, two downloads, frozen readers, packed lists, a leaping home and a frozen lone URL | They were expected to fail, and now assert. | Stricter. The read beside two downloads gets three tries, and a grant between two disputed times need only not be denied. |

### The chat page's tests

Their author wrote these verdicts, and no second reader has checked them yet.

| test | change | verdict |
| --- | --- | --- |
| "a stored read marker that the network has lost…" | It is two cases, which want exactly 3 and exactly 5 unread posts. | As strict. It forged a marker at post 4 with the time of post 2. That cannot continue the survivor's log, so since 8bb2296e it goes to the channel's start: 5 unread, and none hidden. A marker with a later time still gives 3. |
| "opening a channel whose unread posts have expired…" | It removes the marker that the page has saved for other devices, before it forges the local one. | As strict, and it now wants that marker saved. The page saved it only if a post or a second head happened to come, and the saved marker then rightly corrected the forged one. It now always saves it. |
| The second copies of the first, and of "a marker without a count…" | They are deleted. | They were the same, letter for letter. |

## The later changes of 0.10.0

The same model-run reader that compared the tests up to 7f5d7d96 then read the changes up to 6c6bd54b. None is loosened without cause.

| test | change | verdict |
| --- | --- | --- |
| `checkCosts`, `TestALeaderDeletesTheFirstCopyOfARetry…` and `TestOnlyASeatThatHearsTheThirdWarns…` | Their earlier checks and limits are back. | As strict as before. |
| `TestAFirstAnswerWaitsOnlyForWhatWasAskedWithIt` | A send behind a read no longer ends the wait, and that case's read now answers. | Looser on purpose: a return is one write. No case is left for a send behind a read whose home is electing. |
| `TestOnlyAQueueOfItsOwnThatStands…` | One late parent can make a peer rest, unless its bridge answers at once. | Changed on purpose. A new test has both cases. |
| The tests of a Go peer that was cut off | The missed posts come in several runs, and the peer must report its progress. | Stricter. |

## The changes of 0.11.1

A model-run reader, which wrote none of these changes, read every change to an existing test since 0.11.0 (8e133e05). The verdicts rest on reading unless they name a run.

| test | change | verdict |
| --- | --- | --- |
| `TestARevocationBesideAStalledShardVoidsNoLaterGrant` (cd37a323, in 0.11.0) | It reads the clock when the call first uses its context. | As strict. That is before any bridge is asked, and a call that never uses it fails. With `Revoke` following the bridges' clocks, it failed in 2 runs of 2. |
| "closing another tab shows no waiting post as unsent" | It no longer waits for the closing tab's write, which is gone. | It alone would miss a late write. The first test of `page-unsent.test.ts` reloads after such a close and wants no failed post, so the two are as strict. |
| "the user's own posts are not unread…" | Its set-up removes the shared entry that now has those posts. | As strict, and it wants that entry saved. |
| "a woken tab's write does not yield to…" | It no longer waits 1.5 s for the clocks' error. | Stricter. |
| `TestAWaitingReadMovesThePeerOnlyToABetterBridge` | A stalled home allows 2 pings, not 11. The old scene, in which the third seat has the home, now wants a move. | Changed on purpose, and stricter. |
| `TestASlicedPageArrivesWhileItsFirstMessagesAreDeleted` | It has 2 tries on one link, not 10 on several, and no skip. | Stricter on one link. A reader that has a new link for each try is no longer played, and the fix does not reach it. |
| `TestAHeldKeyStopsARepeatAfterASecondMove`, and the store's tests of an old erasure and of an old trace | They were expected to fail. They now assert, with the facts that the fixes add. | Stricter, but for other inputs. An export without the new line and an erasure without the operator's time get no fix, and a case asserts the latter. |
| `TestKnownAPhoneWhoseClockIsSetBack…` | It is an ordinary test for one boot or a quick restart, and is still expected to fail after a later restart. | Stricter. |
| The tests of splits, of a stepped clock, of a silent holder, of an emptied holder, of many doubtful writes, of a frozen gateway and of offline posts | They were expected to fail, and now assert, most with more cases. | Stricter. The stepped clock has 7 s in place of 60, and the frozen gateway 3 s in place of 6. |
| `TestTheBridgesListsMergeIntoOneByFirstID`, `room.test.ts`, `chat-app-parts.test.ts`, `trail.test.ts`, `waiting.test.ts` | Their mocks follow new signatures. | As strict. |
| `TestWhatIsStoredIsStillItsFormat` | It counts one more field. | As strict: the format is now 13. |
| `leaveBehind`, in the e2e tests of imports | In mid-import it waits for the check's line on the closed shard, not for a passing check. | Changed on purpose, and stricter: a check now names that shard. |
| `TestSlowReadersKeepABridgeToItsMemoryBudget` | It fails where it skipped, but `test/known` no longer runs it. | Stricter when run, but **CI no longer runs it.** Only tests of the parts guard the budget there. |

Another model-run reader compared that reader's own two changes. `TestASendIsAnsweredInTimeWhileThePeersLockIsHeld` sleeps the same 13 s in three steps, and so excuses only a stop of the whole process.
`TestAFormerHolderDeletesItsCopiesOverLongRoundTrips` keeps its case and gains a longer round trip. Both are as strict.
It also read `TestALargeChannelFormsADeepMeshThatRepairsItself`. Its count of peers without a parent could fall in the middle of a change of parents, which no promise forbids. The new count is **looser by 100 ms,** and the shares and the last count are unchanged.
