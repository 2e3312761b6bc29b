# Two events at once

**Problem.** Each fault alone is within 5 s over 300 ms round trips, but `mixed` seeds add them up: an election, a lost parent, a sender's return.
Three of the simulator's checks had also been loosened. With those strict again, 18 of 60 seeds were late at 300 ms (600 peers, seeds 2001–2060).

**Strict** means that TCP backs off without a cap, as before Linux 6.15; that a joiner is owed posts from its request, and a healed peer from the heal;
that traffic dies away; and that a force gets no time of its own. The promises ask less, since they begin once a peer is connected.

## Causes, and what each change gained

`--watch` with the sender, the reader and the bridges shows each stage of a late delivery. The figure is the mean of each seed's slowest delivery. Any change
reshuffles a run, so a step of under 100 ms may be chance. Each row includes those above it.

| Cause | Change | Mean | Late of 60 |
| --- | --- | --- | --- |
| | Strict, with the dials modelled as below | 4,777 ms | 16 |
| The winner of an election waited for an answer that its rival's own pre-vote implied | It counts as backing. A leader comes 150 ms sooner: 1.0 s after a kill, 1.7 s after a freeze. | 4,657 | 17 |
| A sender that changed bridge forgot its stall, and was silent for 1.3 s. In Go, posts made before the first link got a near sender's 8 KiB flight. | The stall lasts, and the flight is sized at its start | 4,598 | 14 |
| A parent that went with the old bridge cost a second ladder, and each ladder counted a hop too many | A late failover asks the parents too | 4,501 | 9 |
| No seat vouches during an election, so a feed began to move only after it, and got its runs 0.8 s after the seats | It leaves a silent seat for one that answers | 4,396 | 11 |

On seeds 2061–2110, after the budget for dials had come in:

| Cause | Change | Mean | Late of 50 |
| --- | --- | --- | --- |
| | Before that budget; with it | 4,365; 4,521 ms | 11; 14 |
| Each way of a healed link resumes at its own retransmission, and one beat ended the search for another. The beat after an outage named nothing that waited for the tick. A stalled sender waited for its standby. | The primary must answer a ping; what waited is pushed first; the standby is hurried | 4,591 | 12 |
| A cut-off peer had spent its dials before the heal | A dial that nobody answers is free, unless the last beat said to hold | 4,398 | 10 |

The first of those two rows shows no gain by itself. Each of its changes cures a traced case and has a test. So does the last change, which was not measured alone: the deadline of a
silent link no longer ends a dial that is under way.

**Wrong guesses.**
- The lead's return to the first seat is in many late runs, and costs a far sender 1.2 s. Without any return, 10 of 47 seeds were late, as many as with it.
- Naming in a beat how old the missing message is would shorten the ladder by only 0.3 s at the usual depth. It was not built.
- "Another device has connected" after a heal was the model's fault: a dial that had been given up still said Hello.
- `calm` failed once for a move 0.2 s into the posting. A seat had asked for it during the cold start. Such moves are now counted apart, and any request in calm fails.

## Dials spent on a dead seat

The audit's `two-down` kills two bridges for 18 s, and 7 s later freezes the other two. A Go peer's posts to a shard that still ran then took up to 7.1 s. A log of every dial showed why.
During the first stall its two bridges were stale, so it dialled the dead third seat. Three refusals used up its budget in a millisecond, and each later one put the next dial off by up to 20 s. It was still waiting when both its bridges froze.

| Option | Result |
| --- | --- |
| As it was | With the freeze 1 s after the heal, 47 of 100 scripted peers had not moved after 3.5 s. |
| Refused dials are free | Not built. Every stale peer would poll the dead seat, and all would reach it within 1.5 s of its return. |
| If the last paid dial failed at once, one dial may go ahead when the primary falls silent, unless its last beat said to hold | 0 of 100. Chosen, since the pace during a stall stays the same. |

One case remains. A peer backs off from dead seats for up to 8 s, so it can still lack a standby. If its primary and the seat that it then dials are both frozen, it waits for that dial to time out. That took up to 11.4 s, for 4 of 200 scripted peers. It has [since been mended](slow-is-not-dead.md#the-third-seat).

## A force

Over 300 ms a forced shard has no leader for 3.5 s: a roll call, an election and a snapshot. Its readers then locate their cursors again. Ten seeds of `epoch-forced`, with each design
tried only in the simulator's model:

| Design | The slowest delivery |
| --- | --- |
| As built | 6.6–7.5 s |
| A read that is turned away asks again at once | 6.4–7.0 s |
| The snapshot uses the seats' link, in one round trip for three | 5.9–6.4 s |
| Both | 5.7–6.3 s |

Neither was built. The rest is the roll call, which guards saved messages. `TestKnownLateness/K32` keeps the strict form and is expected to fail, as does
`simulate --scenario epoch-forced --round-trip 300ms`. `TestScenarios` still excuses the outage, and bounds it.

## The sweep

1,000 new seeds of 600 peers at 61c41d2, strict. **The target, none over 5 s, is missed.** Nothing was lost, repeated or misordered.

| Seeds | Round trip | Over 5 s | Slowest | Other failures |
| --- | --- | --- | --- | --- |
| 8501–9000 | 2 ms | 12 of 500 | 7.7 s | 3 with members too deep for 2 s |
| 8001–8500 | 300 ms | 108 of 500 | 9.1 s | 25 with traffic at the end, 1 too deep, and 1 in which a sender's posts were refused |

A first sweep from seed 7001 was stopped at 42 of 204, when its slowest runs showed the simulator's copy of a read's retry choosing a link that the product would not.
Under the looser checks and capped back-off, seeds 2001–2116 at 300 ms now give 14 of 116 and 5.8 s, where they gave 22 and 6.6 s.

**What remains,** from the runs that were traced:
- At 2 ms all 12 involve a peer that has just returned, and 11 of those seeds have a cut. Its old links sleep in TCP's back-off, and the one seat that it may dial is the next fault's victim.
  Having a sender dial its standby's seat in turn cured 3 of the 12, where reshuffling alone cured 1. It was dropped.
- At 300 ms, 85 of the 108 involve a peer that has just returned. A return takes 2 s, an election 2 s, a read 1.7 s, and a lost parent up to 2.5 s, mostly the wait for a beat. Any three are late, and some pairs.
  A leader that took sends before its first commit would save one round trip of that.
- Traffic at the end is a seat handing members to one that has come back, which is meant to take over a minute.
