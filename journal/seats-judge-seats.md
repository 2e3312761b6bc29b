# Seats judge seats

## The problem

A dead bridge cost 2.6 s on the rig. One with a third of its processor time cost up to 10.7 s, and one that lost 12% of its packets kept its peers waiting for as long as that lasted.
Such a bridge answers pings, so a failure notice does not move all its peers. Its followers replaced it only once its answers took 2 s, and nothing moved its feeds or its peers.

## The design

`home/jury` runs in each seat. [The manual](../docs/replication.md#slow-seats) has the rules. A seat is judged only by the other two seats' reports, so all three reach the same finding, and none needs word from a slow one.
The verdict reaches the bridge's own feeds and roster directly, and other bridges with each feed's heartbeat. The standbys' bridges call the peers, since the slow one cannot write to them in time.

| option | verdict |
| --- | --- |
| Judge by the rosters' counts, which would add no packets | Not built. The leader's rules would have stayed beside it, and a roster knows nothing of the disk. |
| A mean of round trips | Not built. By arithmetic, one pause outweighs 12% loss, and a trimmed mean hides the loss. So a delay counts if 5 of the last 40 samples met it. |
| Have the slow bridge ask its peers to move, as in a handover | Not built. A peer with a send on its way declines that, and those need it most. |
| Let a seat report its own scheduler's delay | Not built. It would be a second sooner, and would see a bridge that is short only of packets. But in a storm that delay is uneven by design, and moving peers then is how earlier designs collapsed. |

## What each step gained

These are single runs of `steady --regions --short-of processor --slow-bridge processor` on a busy machine. Each includes those above it, and other work that landed meanwhile.

| step | found after | slowest |
| --- | --- | --- |
| 0.9.0 | | 6.5 s |
| Five late samples, three times the others' delay | 7.6 s | 8.4 s |
| Twice the others' delay, and three long silences count too | 3.8 s | 6.7 s |
| Two longer silences count, the verdict skips the feed, and the peers of a seat that stands still are all called at once | 2.8 s | 4.2 s |

These are seeds 41 to 43 on an idle machine, in turn, with five rigs side by side. The second column is all of that day's work up to 78637748, and not the jury alone.

| slowest delivery, s | 0.9.0 | after |
| --- | --- | --- |
| A third of the processor time | **9.3,** 3.5, **10.7** | 3.5, 2.8, 3.1 |
| The same, from 10 s after it began | 1.3, 1.5, 3.0 | 1.4, 1.2, 1.3 |
| 12% loss | 3.8, 3.0, 3.1 | 3.0, 2.2, 2.0 |
| The same, from 10 s after it began | 2.8, 2.5, 3.1 | 1.3, 1.5, 1.3 |
| `frozen` | 2.7, 2.3, 3.1 | 2.9, 2.9, 3.3 |
| `freeze` | **5.6,** 4.6, 3.3 | **7.4,** 4.7, 4.9 |

With that bridge dead, 0.9.0 took 1.7 s from then on, in one run. **`freeze` is worse, and the cause was not found.** In the one run whose findings were logged, it took 6.4 s and no seat was found slow.
Nor was one in `storm` (4.4 s), `failover` (4.1 s) or `choke` (14.9 s, where 0.9.0 took 14.8). A disk with syncs of 0.5 s was found after 5 s, and no peer moved. It took 2.0 s, where 0.9.0 took 1.6. Those are single runs on a busy machine.

## Wrong guesses

- **A starved bridge would be late by its bursts' 0.3 s.** It stood still for over a second at a time, so it sent too few timings for five to come soon.
- **A way without samples is prompt.** After a choke, a bridge found itself slow beside a way that was silent. Such a way now blocks any finding, for 4 s after it is back.
- **Where all ways lose packets, nobody looks worse.** One way is often lucky for some seconds. So the accused must also be worse than that way's third worst of 100 samples. In the model, equal loss of 4 to 30% still gives one or two false findings in 100 minutes, and 2% or less none.
- **The finding would last as long as the loss.** The peers that moved made the others slower, and it lapsed half way. Keeping one now takes less than making one.
- **All shards find a bridge together.** One took 6 s longer than the other, so a roster now acts on a finding in any shard that it shares. The one run since took 4.8 s where that had taken 6.1, which is within the machine's noise.

## What it replaced

The followers' limits of 2 s and 0.75 s, their count of slow ticks, and their exchange of suspicions are gone. All their tests pass unchanged. The rest was kept:

| rule | why |
| --- | --- |
| Pings behind overdue sends (`feed/passage.go`) | Timings are small and take the seats' links, so they cross a path that drops large packets. The pings are now an input of the jury. |
| A jammed bridge keeps its beats prompt (`roster/strain.go`) | Without it, 4 of 7 seeds of a jammed leader over 300 ms were late, by up to 6.8 s. With it one was, at 5.2 s. |
| Handovers to a lighter seat | They are how peers come back gradually. |

## A starved home's election

A starved seat slows its timers up to eightfold, and took 6.2 s to miss a frozen leader. It now bears that silence, or a leader its followers', for `timing.Election` of real time: 2.74 s in the group's simulation.
2.4 s was asked for, but `TestStarvationIsNotTakenForAFault` keeps a leader through 2.5 s.

## What it costs, and what is left

- Each seat sends 20 more small frames a second. Those of a leader share its heartbeats' writes.
- A seat of 0.9.0 sends no timings. So during an upgrade a slow leader is replaced only if it falls silent, or both its followers are of one release.
- 5% loss is found after about 23 s in the model, and sometimes not within a minute. At 12% it takes 5 s, and 15 s once in a hundred.
- A seat that stands still for over 3 s at a time passes for dead each time, and is left to the failure notices.
- On a busy machine a starved bridge still cost 5.7 and 6.1 s. In the second run it was found after 2.3 s in one shard, and after 8 s in the other.
- **With a quarter of every host's time stolen and their processors full, a starved bridge cost 14.1 s,** in one run, and 64 sends were refused. No peer was called, and the findings were not logged.
  Either the others were too slow for it to stand out, or it stood still for over 3 s at a time. Its last peers had answers to their pings and no messages. Its own write delay, as an input, is what to try next.
- **Two faults together miss the 5 s,** on a busy machine: a storm beside a starved bridge took 6.4 and 7.0 s, and a freeze beside a lossy one 5.5 s. One or two bridges then carry what three had little room for.
