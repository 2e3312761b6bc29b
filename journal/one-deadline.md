# One limit on silence, and one budget for holds

All rig figures are the slowest delivery in seconds, with 4,500 peers on six cores of a machine that others were using. Each is one run.
Repeats of one build differed by up to 2 s, and in a collapse by far more. The builds after 0.9.0 also have that day's other changes.

## A fault's time

**Problem.** Each wait of a failover grew with some measure of load, and nothing added them up. `TestNoLoadLetsOneFaultCostMoreThanItsShare` runs the real uplink
against scripted bridges over 70 ms. With 0.9.0 it found 4.2 s for a peer with no standby, 6.0 to 6.7 s beside a standby whose answers took 2 s, and 11 to 17 s beside one that said "stay".

**Now.** `internal/proto/timing` has the few durations.

| wait | 0.9.0 | now |
| --- | --- | --- |
| Seats miss a seat before they tell its peers | 0.6 s, plus up to 0.6 for its size and 2.4 for its queue | 0.6 s, plus up to 0.6 for its size |
| The primary answers the ping after that | 0.3 s, plus twice the round trip and the peer's queue, plus up to 3 s for a slow standby | 0.3 s and two round trips without queues |
| A peer bears silence | 1.9 to 3.9 s, plus up to 3 for a slow standby | 1.9 to 3.5 s |
| A standby says "stay", for up to 10 s more | Whenever both seats were congested | Only if its own writes have been over 1 s late, and it has been congested since |

The test now finds under 2 s for a frozen bridge and under 4 s for a broken path, plus the sound bridges' own queue, once. The same sum for TypeScript is in `watchdog.test.ts`.

**This is a cap, and not one fixed time.** Inside the cap a calm bridge is still left sooner, after 1.9 or 2.4 s. One fixed time would have to be the cap, since beats under full slack are 2.8 s apart.
That would cost every calm broken path 1.1 to 1.6 s, so it was not built.

**The cap has one exception,** and `choke` is why. There all three bridges keep a tenth of their packets for 4 s, which is no single fault.

| `rig choke` | slowest | peers that left a living bridge |
| --- | --- | --- |
| 0.9.0 | 14.4 | 597 |
| The cap holds against any word of the standby's | 23.7 | 3,070 |
| "Stay" holds while the standby's writes are over 1 s late | 21.3 | 2,740 |
| It also sends no failure notices then | 24.1 | 1,940 |
| **Both last until its congestion ends** | 19.3, 15.9 | 990, 930 |
| "Stay" at any congestion, as in 0.9.0, but no extra time for a slow standby | 17.4 | 1,299 |

I guessed that false notices caused the moves, and that was only a third of them. The bridge's own delay dips below a second in the middle of a choke, and the peers that ask just then all leave.
These rows had a fixed second before a notice. The last suggests that the rest of the gap to 0.9.0 is the deleted time for a slow standby. It stays deleted, since it doubled a queue's delay in every single fault, and `choke` misses the 5 s either way.
What keeps a choke going is in every row: about 7,600 dials of the third seat.

**Failed: one fixed second before a notice.** Simulated over 70 ms, a frozen bridge then cost 1.6 to 1.7 s, where 0.9.0 and the rule by size take 1.4 to 1.6. On the rig, short of processor time, it cost 3.3 and 3.5 s against 2.5.
In the run of 3.5 s, the slowest post was saved after 1.3 s, by the new leader. It then seems to have waited about 1.4 s for its tree's root to be served, and 0.8 s for a tick and five hops.
With the fixed second, `failover` took 2.8 s against 3.1 (4.6 by size), `freeze` 7.2 against 22.4 (16.8 by size, on another seed), and `frozen --regions` with no limits 2.0.

On an idle 32-core machine, in turn, with seeds 11 to 13. "After" is 2db98847, which has all of that day's changes, to the door, the dials and the seats too.

| case | 0.9.0 | after |
| --- | --- | --- |
| `frozen --regions --short-of processor` | 2.1, 2.5, 2.3 | 2.6, 2.1, 2.2 |
| `storm` | 4.1, 3.6, 2.9 | 5.4, 3.0, 3.4 |
| `choke` | 15.0, 18.9, 16.4 | **25.1, 24.1, 25.3** |
| `weak-host` | 6.7, 7.0, 7.8 | 4.9, 6.3, 6.0 |
| `weak-host --short-of processor` | 8.8, 5.4, 6.6 | 5.0, 4.6, 4.1 |

The rig's three bridges are one to a region, so `frozen` is a frozen zone too. **The loss in `choke` has not been traced.** The same rules, built on the tree of ten minutes earlier, took 16.1 s with 649 moves in one run on the busy machine.

## One budget for holds

A run now says how long its oldest message has waited. That counts from the attempt that saved it, by `Content.made_ms`, and is cut to between 0 and 1 s, so a wrong clock can claim no more than an honest late post.
Counting from the first attempt would need a new field in the log, and so a feature level. A repeat after an election therefore counts as fresh.

| hold | a message that has spent its second |
| --- | --- |
| The feed | Leaves at once, for one run a second to each follower. |
| The round, and the phones' turn | Goes at once with all that waits, once a second, and only if the bridge has room. |
| The scheduler, and a slow link's gap | Waits only until a second has passed since the link's last write. |
| A resting peer's gap | Unchanged. It counts from the last push, and is under a second. |
| A child's wait for its parent | Unchanged. It counts from the push. Counting from the send would have every child of a late message ask the bridge. |

Letting each late channel go by itself looked free, since a bridge pushes to few roots. But every relay below repeats each write, so the limit is one round for the bridge.

**It gains no measured speed.** With ages forced to zero, 11 of 12 simulated runs (`mixed`, `overload-stutter`, `bridge-slow-disk`) had the same slowest delivery, and one was 0.3 s quicker. On the rig any gain is below the noise, and it was not run by itself.
What it gives is a bound, which the tests beside `Haste` and `Flow` check. [K29](bugs/K29.md) had found the same.

**Failed: the resting peer's gap as a gap of its link.** That deleted 60 lines. But beats ride on pushes and pass a link's gap, so such a peer got more writes. `TestTheMachineThatIsStarvedKeepsItsOwnPeersOnTime` took 6.3 s, and the change was taken back.

### Watched heads do not spend from it

The head of a post that was queued during a return takes just over 5 s: up to 3 s to its acknowledgment, a tick for the summary, and up to 1.6 s for the heartbeat, or 2.8 s under slack on a bridge with few phones.
By the code, such a post does not look late to a feed, because its attempt is made after the door. Only the leader has its true age, in `Send.due_ms`, and the log refuses unknown fields. So the remedy needs that age in the log, behind a feature level.

I tried two rules that need no age ([patch](one-deadline-heads.patch), with a throwaway switch). These are the two returns of `commonhall` with 5,000 peers, one core a bridge and 70 ms, on two seeds in opposite orders.

| | slowest head | four in five are back after | stolen time |
| --- | --- | --- | --- |
| As it is | 5.3, 5.0 | 5.6, 5.3 | 0% |
| No slack for watchers' heartbeats | 6.0, 6.7 | 8.4, 8.5 | 6 and 9% |
| Also twice as many while standbys are held back | 8.5, 6.1 | 11.7, 11.0 | 5 and 9% |

The stolen time spoils the comparison. But neither showed a gain, and both add writes while the bridge is full, so neither was kept.

## Starved peers

`rig weak-relays` is `weak-host` without the weak hosts' own posts, so the other hosts' figures are for each other's posts. It is the harder case for the weak hosts, whose limit is then about a fifth lower.

| change | the weak hosts | the others |
| --- | --- | --- |
| Before, with the failed gap above | 7.4 | 2.1, and 1.7 again and again for the rest of the run |
| The bridge tells a resting relay's children | 7.6, 6.8 | 2.0, 2.1, and only in the first seconds |
| One late parent is reason to ping the bridge, and an overdue answer is acted on at once | 5.0, 5.8, 5.6 | 2.0, 1.9, 2.1 |
| Also a threshold of 100 ms, with the failed gap | 5.2, against 4.9 | 2.1 |

A relay that rests ends its links with one packet each, and its full link dropped many of those. Such a child found out only at its channel's next message.

The quicker trigger has a price. In both its runs short of processor time on the busy machine, one host used far less than usual before the fault, probably because its peers were resting. The rig gave it 60% of that, and it took 22 and 19 s.
Two such runs without the trigger took 4.2 and 4.3 s. None of the three on the idle machine showed it.

**Where the time goes.** A weak host's link is full 0.5 s after the cut, and its peers rest within about another second. Their resets, and TCP's repeats of what was on its way, keep it full for 3 to 4 s more. The slowest posts are those of the first second.
The others' 2 s are a tick, the wait for the next beat and a repair, for a post that a relay had not passed on before it rested.

**Failed: resting during a crowd,** once frames stay 0.5 s late ([patch](one-deadline-rest-in-a-crowd.patch)). `weak-storm` took 6.7 and 4.8 s with it, and 5.6 and 4.2 without.

**Not built: a peer's own posts before its catch-up.** In the traced slow deliveries of `weak-host`, the weak hosts' posts were saved within 0.3 s, and their slowest acknowledgment took 2.7 s. The queue is the host's, which no order inside one peer passes.

## Rules deleted

- The extra time for a slow standby, in Go and TypeScript. Its cost is in the table for `choke`.
- The longer wait before a notice about a seat that is behind a queue.
- The peer's own queue in its wait after a notice.
- "Stay" for mere congestion.

[Turning rules off](rule-ablation.md) has 23 of the other rules. It also finds that these changes are the likely reason why `freeze` is slower than in 0.9.0.

## A silent seat's queue counts again

Once a seat's time went by its size alone, seed 3 of `TestKnownLateness/K33` left seven sends unknown, and eleven other seeds none. So a seat behind a queue gets longer again, as in 0.9.0, but never over 1.2 s.
All twelve seeds then pass, as they do with a flat second. Why those sends waited was not traced, and [that bug](bugs/K33.md) has always had a tail of up to 14 s, so the change may only have reshuffled the run. It was not played on the rig.
