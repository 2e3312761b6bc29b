# Look-ups take no lock, and the rest has one queue

**Problem.** On a full machine each turn at a bridge's lock costs a wait for a processor ([the convoy](lock-convoy.md)). A peer that returned to 50 channels waited for it 215 times, and most of those only read its rights, the time or a trunk's name.
There were also six ways to wait: `Lock`, `LockBehind`, `DoBehind`, `soon`, `afterOthers` and `await`. Which went first was up to the mutex.

## What each change gained

`TestAReturnTakesFewTurnsAtTheLock` counts the waits on all three bridges, in virtual time, from a peer's dial until it has one missed message from each of 50 channels. The old code was counted with a temporary counter in each of its ways.

| change, in order | waits, in three to five runs |
| --- | --- |
| Before | 214 to 215 |
| One queue | 214 to 215 |
| The time, rights and trunks' names are published | 55 to 56 |
| A read asks the roster about all its ranges at once | 6 to 7 |

Those messages come from the bridge's own disk. If the bridge follows the channels, they come from memory, which takes one more turn each: 57 in all. A page from another bridge takes two.
Fetching all the records in the plan's one turn would save the former. It was not tried, since a read would then keep records outside its budget of memory.

## No gain in time has been shown

These runs of `commonhall` compare the code before the queue with that after the published values. They had 70 ms round trips, on a busy shared machine. None lost, repeated or misordered a message.

| peers, cores | slowest delivery before, s | after, s | bridges' cores before | after |
| --- | --- | --- | --- | --- |
| 3,000 on 8 | 3.0 | **9.4** | 1.17 | 1.07 |
| The same, cut at 45 s | 5.3 | 3.5, 4.2 | 1.15 | 1.19, 0.96 |
| 1,000 on 2 | 6.3, 12.9 | 5.9, 14.9 | 0.76, 0.78 | 0.73, 0.80 |
| 500 on 2 | 6.2, 5.3, 3.9 | 4.1, 4.1, 5.6 | 0.68, 0.69, 0.68 | 0.69, 0.67, 0.68 |

The 9.4 s came in the freeze, with 601 late deliveries. That run's cores were 83% busy in the calm before it, against 46%, though the lab's own time for a delivery was lower. So other work probably shared them. The shorter trace has the same freeze, and did not repeat it, though other work may have disturbed its later two runs.
The smaller runs are short of processors either way, and show no difference. The convoy has only ever formed on bridges with several cores, so a comparison needs an idle machine with those.

## Published values

- **The time** is published as its distance from the hub's clock, at the end of each turn. A published moment would be stale after a pause, when a look-up can run before the timer does. The hub's clock counts a host's sleep, and had to become safe for concurrent use.
- **A machine that was paused with its clocks** is found as before, by a home's answer that is dated too far ahead. Only a date within a second of the published time passes without the lock.
- **A link's rights** are published whenever the roster changes them. So a ban is in them before `Enforce` returns, which is before the link that brought it is read on.
- **Only a yes is given without the lock.** A denial must be noted, and must stay behind the rejection of the grant, or a client takes it for final.
- **The map and a user's bans** were such values already.

Joins, sends and signals still check rights under the lock, in the turn that they need anyway. So do reads of state, which the roster must note.

## The queue

A job has one of four ranks. `Do` waits for it, and `Queue` does not.

| rank | for | a turn does |
| --- | --- | --- |
| `Trust` | Bans and maps | All, before any other job, even in the middle of a turn |
| `Live` | Feeds, acks, pings and the bridge's own chores | All that waited at its start |
| `Intake` | New sends and signals | 128 |
| `Behind` | Admissions, joins and reads | 5 to 40 ms of them, in turns of their own |

The timer still takes the lock itself, and so does a peer, which has no crowd.

These were weighed, and none was measured.

| option | why not |
| --- | --- |
| Strict priority | A flood of sends would starve every return. |
| All ranks in each turn | A turn's writes leave at its end, so an ack would wait for a crowd's batch once more. |
| One goroutine for all turns | Acks would stand still while it waited for a processor. If callers may take its duty, the crowd's line can starve instead. |

So two goroutines can be at the lock, as before: one for `Behind` and one for the others. The first now does the others' turn between two of its own. Before, it could take the lock again ahead of them.

## Wrong guesses

- **The 60 turns that the study left were all needed.** Fifty were one question, asked once for each channel.
- **`LockBehind` was a low priority.** It only lined its own callers up, so they got the lock as soon as anyone. Most became `Live`. As `Behind`, an answer about bans could have missed its one second in a crowd.
