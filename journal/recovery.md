# Recovery

## The problem
Raft assumes that a disk never goes back. Operators restore old copies, and replace machines. A seat that has forgotten an
entry or a vote makes etcd's Raft panic, or worse, elect a leader that lacks a saved message. A throwaway simulation made
before this code had 1,972 of 2,000 runs of plain Raft fail.

## Options
| option | what decided it |
| --- | --- |
| Remove the member and add it under a new ID | Needs someone to know that the disk is old. Nobody does. |
| A "clean shutdown" marker | It is restored along with the old disk. |
| A roll call at every start | Chosen. One bridge down plus one restart then stalls the shard, which cannot be avoided: an honest disk looks like one that forgot. |

Sessions are fenced by a nonce that the caller must echo, not by links, so that the rule is whole inside the core and a late
call from a dead process cannot undo it. A leader resigns by stepping to the next term. Rebuilding its node would have had to
wait for its writes.

## Replacing a seat
This section's design, with its tenures and claims, has been [replaced](seats.md): it could lose a message. The rows of the last table that concern it name tests that have since changed.

The plan was to log each newcomer's clearance, and refuse a map more than one seat from the logged one. On paper that failed
twice: a bridge restored from before two finished replacements would refuse for ever, and a bridge that got its old seat back
would pass for current. So nothing is logged. Each seat keeps, beside its vote, who has taken part in each seat and when it
was itself last cleared, and the roll call compares all three records. That also stops a group with two empty disks, which
the plan would have let through. It took three versions:

1. *Any map that names another holder makes the old one a newcomer.* Safe, but a second replacement made too early could not be
   taken back, since the old holder then counted as new too.
2. *Only a holder whose Raft traffic was heard counts.* The simulation lost a message (2 of 6,000 runs). Followers do not talk to
   each other, so only the leader knew of the holder, and the leader was replaced next.
3. *A new holder claims its seat with both others, in a second round, once nothing else stands in its way.* Kept.

The same runs found a bridge that slept through its own replacement and return, and was never told, since its messages were
addressed to processes that had gone (1 of 6,000). A rule against answers given under an older map turned out to be needless:
removing it broke nothing, because the first envelope from either seat starts the roll call again. It was deleted.

One run in 10,000 (seed 4835, at 17c695b) ended stalled. A seat was moved and given back, and was cleared while one bridge still had the map
from before both, which names the same three keys. That bridge then learnt the middle map and recorded the other holder's claim, and the third
lost its disk. We first argued that the stall was right, and had the simulated operator force it. That looked at the wrong step: the fault was
the clearance, which told the operator that the group could lose a disk when it could not. Counting it by the newer answer's map would be unsafe.
So the map now says since when each holder has had its seat, and older answers do not count. With only that change the seed passes, and the
operator's step is gone. Later changes gave the seed another story, so a script keeps the old one, and stalls at 7b9cc5a.

## Backups under the old map
Two backups started without a force passed the roll call, and gave new messages the numbers of lost ones. The manual warned of it, and
nothing stopped it. A bridge cannot tell an old disk, but `backup` knows that it is making one. So it leaves a mark, and the seats of a
marked folder start as newcomers. Clearing the copy's own records at once would need a second Pebble, whose failed write never returns.

## Beginning an epoch twice
That left the same backups restored a second time without a second force, and three emptied disks. Data and map are then just as they were at
the rightful start. With three messages saved, all folders emptied and five more posted, the new ones were #1 to #5 of epoch 0. A connected
subscriber got none of them and no `reset`, and one that resumed by ID got all five and no `reset`.

| where the knowledge could live | what decided it |
| --- | --- |
| The bridge's other shards | They share the emptied folder. |
| The peer's cursor | It is a `seq` and an epoch, so it cannot tell once the new chain is as long. A hash in it would change three APIs and every stored cursor, and senders would still get used numbers. |
| A signing time in the map, with a window for founding | A late first start would need a force, and a loss inside the window would pass. |
| A file beside the bridge's map: the witness | Chosen. It needs no operator, and covers emptying or restoring the data folder. |
| A later map | Chosen too, for hosts that are rebuilt whole. Only the operator can sign it, so `network check`, which the manual already had after the start, does that once an epoch. The price is a check that can change the map. |

The witness is first written before the epoch's first entry is applied. Any earlier, and one power cut or one lost disk during founding would
look like a loss; by then two seats have the log.

The first witness was itself a way to lose a bridge. A garbled file kept it from starting, and a folder that it could not write ended it at its
first entry. One wrong digit, or another bridge's file under a shared map, made a sound seat ask for an operator. A witness that is missing only
proves less, so now a bridge believes nothing but its own intact file, and logs the rest.

## An empty survivor
A seat moved after the backups were taken, and the restore named both bridges as survivors. The new holder's backup had nothing of the shard, so it began
the epoch empty, and history was whole with 0 of 50 messages. No seat can see a former holder's backup. Asking every bridge would miss one that is still
on the shelf. So only the operator's `--empty` allows it, and `force` moves seats before it picks survivors, which lets the backup's bridge have its seat back.

## Ready, and two newcomers
A cleared seat stayed ready when it was cut off. Knowing a leader is no test, since a mute follower hears one. A seat now confirms a read twice a second,
and a backup confirms one first. Two followers that cannot reach each other both pass that, so `network check` also looks at every link.

`replace` excused any seat that waited for the dead bridge's answer, also a newcomer, and so made two. Seats now report that they are newcomers, and a move back to a
bridge that has kept the data needs nothing of the other two.

## Two old disks
The floor already saves what the third seat holds. What only the two had is gone, and the most that can be done is to stall. The third's
commit index cannot show it, since one old disk and one seat that lagged look the same: with that rule 40 of 300 random runs fail. What all
three had synced can, so the leader tells every seat. The witness does the same for data folders, also when all three go back.

One case cannot be told: two whole hosts go back to snapshots, and the third has heard nothing since those were taken. All three disks are then
bit for bit what a power cut at that moment would have left, from which the group must go on by itself.
Its readers can tell: see [rollbacks](rollbacks.md).

## A former seat's data
Deleting it when the seat moves would take away the way back from a failed replacement. The old bridge cannot ask the three holders how they
are, so the command that waits for them signs that they are cleared. A bridge that was down could read that map after the shard had since been
lost, so it also needs a quorum's answer just before it deletes. Data from before a force stays, since nobody else may have it.

## Evidence
A run of 30,000 seeds found one more stall (2 runs): a caller that had missed a map ignored a restarted seat's answers for
ever. It now calls again. After that, 50,000 runs passed, with 11 million entries and 272,000 snapshots. With the witness and the tenures, and no
operator's step, 20,000 passed at c94e350.

Each step was then removed in a copy of the tree, and `go test ./internal/groupsim` run there. Every removal fails it.

| removed | random runs that fail, of 300 | a scripted case that fails |
| --- | --- | --- |
| The second answer | 64 | AnOldDiskWaitsForBothAnswers |
| The check of the sender's process | 0 | LateWordFromADeadProcessDoesNotCount |
| The check of the receiver's process | 10 | |
| The nonce | 4 | LateWordFromADeadProcessDoesNotCount |
| The leader's check of what it counts on | 145 | |
| The sync before an answer | 0 | AnAnswerWaitsForTheDisk |
| Taking the term; spending the vote | 0; 0 | AForgottenVoteIsNotCastAgain |
| The floor | 54 | BelowItsFloorASeatNeitherStandsNorVotesForLess |
| The floor, only for voting; only for standing | 8; 0 | the same |
| Refusing a handover below the floor | 0 | BelowItsFloorASeatRefusesTheLead |
| Calling again after 3 s | 0 | AFloorThatHasVanishedIsAskedForAgain |
| Calling again after another's tenure | 0 | AnAnswerFromBeforeAnothersTenureDoesNotCount |
| The count of newcomers | 5 | ASecondReplacementWaitsAndCanBeTakenBack |
| The claim round | 0 | AFollowerKnowsWhoElseHasHeldASeat |
| Resigning when a seat changes hands | 32 | ASecondReplacementWaitsAndCanBeTakenBack |
| The survivor's check that the epoch has not begun | 19 | |
| The log's sync | 300 | most |
| Refusing answers from before the tenure | 0 | ASeatGivenBackAndThenALostDiskNeedNoOperator |
| Calling again when the map shows a new tenure | 0 | ASeatThatSleptThroughAMoveIsNotClearedUnderTheMapFromBefore |
| The map's word that the epoch has begun | 0 | ThreeRebuiltHostsLearnFromTheMapThatTheEpochHasBegun |
| A witness against all logs; against its own | 0; 0 | ThreeEmptiedFoldersDoNotBeginTheEpochAgain; TwoWitnessesNoticeTheirOwnOldFolders |
| What all three had synced | 0 | TheThirdSeatNoticesTwoMachinesThatHaveGoneBack |
| Doubting an old founder | 0 | AnOldCopyOfTheSurvivorDoesNotFoundTheEpochAgain |

Most of these slip past 300 random runs, so the scripted cases matter. Two of them prove less than the rest: the one for the
sync checks the answer against the disk, without showing a loss, and the one for the handover forges an order that no leader
here sends.

With the sync removed from `store.Shard.Write`, four tests on Pebble fail: AnAckedMessageSurvivesPowerLoss,
EitherBridgeInAnAckHasTheMessageSynced, FailedSyncsAreFatalAndNeverAcknowledged and TheLogKeepsOnlyItsLatestTail.

The simulation models the disk, and passes a snapshot whole. Pebble and the streamed transfer are tested only by
`internal/group` and `internal/store`.
