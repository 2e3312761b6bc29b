# Resetting readers whose history no bridge has heard

**The problem.** Hosts go back to snapshots unnoticed, and save a second history. Later they are put back to copies of the first, notes included, and forced.
No disk then tells of the second history. Its readers were reset to the copy's end, and kept wrong messages ([the bug](bugs/watches-K8-restore-after-rollback-resets-too-little.md)).
The entry called that a limit. An independent reader, a model, pointed out that a reset to the start is right in every world. The question is who can be spared that replay.

The first rule below was that of release 0.9.0. [The second](#only-proofs) has replaced it.

**The first rule.** A force records the first place that nothing vouches for, and readers from there on go back to the start (`firstUnheard` in `replica/fork.go`). Two things vouch for a place past the copy's end.

1. The survivor's process was cleared before that end was written, and has run since with no jump of its clock. Its disk has not been put back, and a rollback of the other seats would have needed its answer. Nobody goes to the start. This is the ordinary force.
2. Otherwise, take the latest time that the copy or any answering bridge has of the shard, and add 2 s. A second history begins with a cold start, which waits that long. Places before then are of a history that somebody has heard, and its gaps say where it forked.

| option | why not |
| --- | --- |
| Everybody past the end goes to the start | Every force in which the survivor is a moment behind would replay all history to the readers of busy channels. |
| Only the second proof | The survivor may have been cut off for a minute before the other two died. With three bridges nobody else has heard that minute. |
| Only the first proof | Every restore of a backup would replay all history, though the bridges have heard all that followed it. |
| The second proof without the 2 s | A bridge stores its time about a second late. After a power cut, the readers of that last second would go to the start. |
| Trust any survivor that is cleared | Hosts that are put back without `--hold` clear each other. So the seat must have been cleared before its log's end. |

None of these was measured. They were weighed by the cases above.

**What it costs.** These readers now replay their channels, where a reset to the copy's end would have been right:

- All bridges that had heard the reader's last message are lost or rolled back, the survivor has restarted, and that message is over 2 s newer than anything that is left. A network of three whose hosts all go back to snapshots, and are held and forced, is such a case. No bridge can tell it from the bug's.
- The survivor has restarted, and the reader resumes after another shard's ID that is over 2 s newer than this shard's last entry. An idle shard's time stands still, so this also strikes a quiet shard.

An epoch's end takes 10 more bytes. The field is part of store format 11, which was not yet released.

**What was still wrong.** That rule was not always right, and the bug stayed open for two cases.

- The 2 s assume that the hosts' clocks did not go back with their disks. If they did, the unheard history can have times that the second proof vouches for.
- Hosts that are put back and go on, without a force or before one, leave the unheard history in an ordinary gap. Its readers go back only to the start of that gap.

Resetting to the start would be right in both. The first needs the option "Only the first proof", and the second needs that reset after every unnoticed rollback.

**Tests that it changed.** With the 2 s set to nothing, seven older end-to-end tests, one of the group and three of the TypeScript client failed. They expected an exact reset of a reader whose last post no bridge need have heard, and would have failed on a slow machine.
They now wait until the bridges have heard that post, and assert what they did before. One of them waited for that already.

## Only proofs

A right answer beats a short replay, so every inference from times was deleted: the gaps that bridges stored and told a survivor, the time through which they had heard, the 2 s, and going back to the start of a gap.
Gaps still show that a place is lost. They no longer say what is shared. [The manual](../docs/marks.md#how-far-a-reset-goes) lists the four proofs that are left.

- The first rule asked whether the survivor was cleared before its log's end, by its wall clock. A clock that had gone back passed that. It now asks whether the applied stamp has moved past where the log ended at that clearing.
- After a power cut the survivor's last posts are logged and not applied, and get new IDs. Their readers are the most active ones, and would all have gone to the start. So a place whose own message the force has saved again counts as proved.
- A tail's place was only a stamp. With clocks that went back it lay in no gap, so only the bridges' stored gaps had shown that it was lost. It now has 27 bits of its term's first stamp. That also proves what it shares, so a tail does not replay a whole shard after a plain restore.

| option | why not |
| --- | --- |
| A chain hash in each cursor | It shows that a place is lost, which its time already does. To find the fork takes hashes of earlier places, which only a client that stores messages has, and a bare ID has none. |
| The term in a channel's cursor too | A live message does not say in which term it was saved, and both clients make cursors from messages. This would shorten the replay after a plain restore, and is the next step if that matters. |
| The whole first stamp of the term in a tail's cursor | About 12 bytes for each shard in place of 5, in every event of a stream (calculated). |
| Keeping a lost foreign ID's reader at the start of its gap | That is a guess from clocks. So after a usual force of one shard, a reader after one of its lost IDs replays the channels of another that was idle across an election at that time. |

An epoch's end uses the field of format 11 with its old meaning, so 0.9.0 reads it rightly. Ends that releases before 0.9.0 wrote do not say whether their survivor had kept running, and are still taken as exact.

The first proof was later bounded in time, since an earlier rollback can have lost a place that is past the survivor's end. That left [a wrong answer](bugs/watches-K8-restore-after-rollback-resets-too-little.md).

## Footprints

That a survivor has kept running says nothing of a history that was lost before it started. So that proof is deleted, with the seat's watch over its own clearing.
Alone, that would have sent every reader of a busy channel to its start after a force whose survivor lagged.

So a running subscription or watch remembers places that it has passed (`chain/footprints.go`, `reading/footprints.ts`): the last 8, four in each doubling of the distance, and its first.
It sends them with each query that follows its cursor. If the cursor is off the chain, the home bisects them. A place that has the number, epoch and time of the home's message is the same proof that spares any cursor a reset.
A running tail sends its last places in up to 8 earlier terms. HTTP streams have both, through their peer. A follower of state reads all again after any reset, as before.

| option | why not |
| --- | --- |
| A tag of the term or the last cold start in each cursor | It would also serve stored cursors. But it changes records, pushes, heads, stored cursors and both clients, and a bare ID lacks it. It is also no proof: virtual machines that resume with their memory and clocks keep their tag. |
| Trusting a survivor whose history has had no cold start | It needs no client, and fails for the same machines. |
| Sending the places only once the client knows of a force | The query that waits through the stall was made before the force. |
| The feed of the reader's bridge as the witness | With three bridges, those that fed the lost messages are the dead ones. |
| Bisecting from the client, without a new field | Each step is a round trip, while the bridge has begun to send pages from the start. |

None of these was built. The places take about 3 bytes each, and fit the 256 bytes that earlier bridges allow a query. With a long channel name there are fewer.
After 100,000 messages, a loss of any length goes back at most three times as far (`TestFootprintsReachBackToAnyLossAndFitAQuery`).

Judging the places that retention has removed [by their times](bugs/clients-retention-resets-to-start.md) was tried and taken out.

**What it costs.** A reader goes to the start if it resumes from a stored cursor, ID or marker that a force has lost, unless the survivor's log had that message. So does one that began at a lost place.
A watch proves only the heads that it was told. Clients of earlier releases send no places.

**Tests that it changed.** Those that expected an exact reset from a bare lost place now give the reader its earlier places or its ends, or else expect the start.
The audit's checker allows the start to a query, and to a connection that had no surviving message. It allows a connection that lost 8 or more to go back twice as far.
