# A shard owns its seats

## The problem
The map said who held a shard's seats, and a new map took effect at each bridge whenever it arrived. Three faults followed from that.

- **A move could lose a message.** The command saw three sound seats, two of them then saved a message alone, the map took one of those away, and the other's host went back. A scripted run of the simulator [showed it](bugs/move-and-rollback-lose-message.md).
- **A restart beside a dead bridge stalled the shard** until the dead one was back ([K19](bugs/record-K19-down-and-restart-stalls.md)), since a roll call needed both other seats.
- **A planned move tolerated no fault.** The old holder stopped at once, so the shard had two copies for as long as the newcomer refilled. In the simulator, one crash in that time stalled it.

## Options
The first five were compared in a model checker or on paper before any code was written. The model is now `test/model`.

| option | what decided it |
| --- | --- |
| Keep the map's moves, and make the command's checks stricter | Any check made outside the log can be out of date by the time that the map arrives. The model loses a message to one rollback. |
| Two more bridges as voting witnesses | The plain form lost a message to one rollback. It was safe after three repairs, which amount to a second consensus protocol. It needs five hosts, and stalls when a zone is down and a witness restarts. |
| A council of bridges that decides moves | Whenever a move is safe, the shard has a quorum and can decide it. On three bridges the council fails with the shards, and its key could reseat everything. |
| Five seats | Two thirds more disk, and impossible on three bridges. |
| `Vacate` and `Fill` in the shard's log, with three fixed voters | Chosen. With one rollback the model found no loss in 13.6 million states on three bridges, or in 32 million with two replacements on four. |
| Raft's own configuration changes, with a new ID for each holder | Not built. The library applies a change when it is committed, and until then counts the leaving member. In the model that loses a message to one rollback, so a `Vacate` has to act when it is logged. |

[The manual](../docs/seats.md) has the rules. They cost one new stall: a bridge that was cut off for over 30 s has no vote when it returns, so if a second dies before the first is filled back, the shard waits.
They also end `replace --yes`, by which an operator could vouch for a disk and reseat a stalled shard without a new epoch. That was the unsafe move from outside, so such a shard is now forced.

## Decisions that the model left open

**How a learner copies.** As a Raft learner it would have had a fourth ID, and its log would have needed a new one at the `Fill`. It gets ordinary snapshots instead, outside Raft. A snapshot is read at the end of its transfer, so one is enough, and the leader keeps the log from there.
Our first guess was that a learner could copy anything, since nothing rests on it. Random walks of the model refuted that: with an uncommitted `Vacate` of itself in its copy, it can later count itself toward that entry.

**Who the first holders are.** A bridge with an empty disk knows only the map, which may already ask for a move. Adding the founders to the map would have changed its format, and would not have helped stores that had moved seats before.
So a record taken from the map is provisional, and follows the map, until a roll call ends under it. Any stored record beats a provisional one.
A store of format 5 gets its record from the holders that it last noted, if it was cleared, and the later map wins. That finishes a move that was under way on its old terms.

**Forgetting the last holder's progress.** The old code had the leader resign. Removing the voter and adding it again, locally, resets the library's progress without an election.

**No grace.** The first build waited for a second of refused dials, so that a quick restart would change nothing. That left K19's own script failing, which kills a second bridge one post after the first.
And it bought nothing: a bridge that has restarted needs both others for its roll call, whether or not it has kept its seat. So the leader now dials again as soon as a link closes, and vacates on the first refusal.

**Unsynced records.** The model stores a record in the step that adopts it. A seat here acts on it while the write is under way. That write is ahead of every later entry and of every answer to a roll call, so no newcomer takes part, and no pair saves anything, before both holders have it on disk.

## What the simulator found in the first build

| finding | how often | the change |
| --- | --- | --- |
| A pair that restarted had two clocks, and took the word of one that was a day slow. | 2 of 3,000 runs were traced to it; 6 more stalled alike | The leader logs the time before it changes a seat, and vacates none while its clocks are in dispute. A pair takes the slower clock, unless that is behind the log. |
| With that rule, a right clock whose word came 2 s late passed for wrong, and the pair leapt a day ahead. | 1 of 300 | It must be behind by over 30 s and a round trip. |
| A move that was taken back made a restarting holder count as new, so one lost disk needed an operator. | 1 of 300 | The map's history marks a disk as new only at the upgrade from format 5. |
| Behind a slow link, a follower's messages under the old record were dropped for over a second, and the leader resigned. | A scripted case | They still count as signs of life. |
| A moving seat stayed vacant for 400 ms, since each step waited for a tick. | A scripted case | The learner and the leader answer each other at once. |

The audit's `mishaps` found one more. A holder that restarted while its seat was moving was not filled back, since the map no longer wanted it, and the next death stalled the shard. The record now names the bridge that is away.
And 1 of 300 runs stalled when a leaving holder of a pair lost its disk: it ran no seat, and only a roll call would start one. Any of Raft's messages now does.
Of 4,000 runs, one stalled because only the bridge of a `Fill` knew it to be committed, and the map no longer wanted that bridge, so nobody believed it. In another, a survivor dated its postponed entries by its own wrong clock. It now hears the other two first.

## Evidence
Each rule was weakened in a copy of the code, and the scripted cases of `test/sim/groupsim` were run against it.

| weakened | a test that fails |
| --- | --- |
| A seat changes before the leader has committed | `ANewLeaderChangesNoSeatBeforeItHasCommitted` |
| Two changes at a time | `ASecondReplacementWaitsForTheFirst` |
| A seat counts until its `Vacate` commits | `AVacateCommitsOnlyOnceBothOtherSeatsHaveIt` |
| A logged `Vacate` excuses an answer | `AVacateThatIsOnlyLoggedExcusesNoAnswer` |
| Seats talk under different records | `NoAnswerCountsUnderAnotherRecord` |
| A newcomer needs only one answer | `ABridgeThatIsFilledInCallsTheRoll` |
| The leader keeps the last holder's progress | `AMoveUnderLoadLeavesASeatVacantOnlyForAMoment` |
| The bridge of a pending `Fill` is not asked | `ARollCallAsksTheBridgeThatAPendingFillNames` |
| The record is not in the floor | `TheSeatRecordIsAFloor` |
| A learner's copy is installed after its `Fill` | `NoCopyForALearnerIsInstalledOnceItHasItsSeat` |
| Any bridge's record is adopted | `ARecordFromABridgeWithNoPartInTheShardIsIgnored` |

## Splitting the core
`Replica` had 147 methods, and each could touch any field. It is now a set of parts, such as `disk`, `election` and `rollCall`, each with its own state and a list of the parts that it uses.
Separate packages would enforce that better. But the roll call, the election and the sender call each other, so they would have needed an interface at every joint.

## Whose seat record a bridge takes

Under [rule 3](../docs/seats.md#the-rules), a bridge takes a newer record from a holder, from a bridge that is wanted in the shard, or from one that
rule 4 has it ask. A seat without a leader also takes the record that its bridge has
[heard of](../docs/healing.md#how-the-new-holders-are-found). If a handshake finds no log at all of an epoch that has begun, the
seat takes any bridge's record. A learner copies only committed state, and installs no copy once it has a seat.
