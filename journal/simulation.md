# Simulating delivery

**Problem.** Real runs are slow, need a quiet machine and never repeat. The failover timers add up differently for every
phase of a beat, a probe and an election, so the worst case needs thousands of runs. And no machine holds a million peers.

**Design.** One event simulator for both jobs. Nodes are split into regions that meet every simulated millisecond, the
least time that a frame takes, so a run is parallel and still replays. I first meant to run shards one after another
against recorded feeds, but referrals between full shards and bridges seated in two shards tie them together. Homes are
a model over the real apply core, which keeps 128 groups cheap.

## What it found

| Fault | Seen as | Mended by |
| --- | --- | --- |
| A standby dialled as a hedge had no pass, and a full shard refused its promotion | 9–12 s at 300 ms | Dialling it again once there is a pass |
| A bridge that sends but hears nothing was asked and waited for | 3.1 s, target 2.5 | 200 ms of grace once the standby has answered |
| A leader with a quorum, cut from both of a sender's bridges | Stalled until the heal | Hedges go by way of the feed's seat |
| Hedges took the links in turn; a lane stayed on a closed standby | 5.0–5.4 s at 300 ms | Both links at once |
| After a failover, a peer waited for a beat, and a new feed began at the head | 5.0–6.1 s at 300 ms | Heads at once; feeds reach back 4–8 s; topics linger |
| Attempts on a silent link held later sends back | 5.3 s after a heal | None are made |
| Places offered in vain leaked; a withholding root stayed first choice; surplus roots stayed | Share 80% → 60–70% after the fault | Promises lapse; doubted relays come last; roots are shed |
| Every seed was given up after 2 s in a queue | Cold start of 100,000 in 40 s | The time doubles: 19 s |
| A peer whose whole shard was reseated tried one old address in 10 s | Lost for over 30 s | Addresses in turn |
| Leaves were left on a bridge with no relay | Share 69% → 61% | A leaf [goes back](mesh-edges.md#winning-the-peers-share-back) to its parent |
| Orphans took lazy neighbours at any depth, with their subtrees | Cycles or depths over 6 for 1–2 s, in 7 of 396 runs of 1,200 peers; none at 300 peers | A relay with children sinks only on its bridge's word |
| A healed peer's fifth hole waited for one of four downloads to end | 5.0–5.3 s at 300 ms | The smallest download gives way; idle peers return sooner |
| Overdue beat slots ran back to back | A deadline in the past | 1 ms between them |

**Wrong guesses.** I first let a joining peer's cursor say where a new feed begins. That trusts a peer and fails when
the first to come is ahead, so the source now remembers its last seconds. Then I did that for every new feed, and a
fresh subscriber's newest messages took 35–45 ms on real nodes, not 12. My first pacing of the outbox cured a collapse
in a queue model and took slow disks for congestion; the audit caught that.

**Two checks were wrong.** The idle check looked at 3 s, and pings come together every 9 s; it now looks at 9 s with
the same limit. A trickling liar went on sending its backlog after its fault had ended; that backlog is now lost.

An independent review found both old checks wrong and both new ones weaker. Pings do put up to 1.7 frames a second into a 3 s
stretch, but the 9 s average left room for a larger burst, so frames other than beats now have the old allowance, 1.5 a
peer. The old liar's own backlog counted as idle traffic in 1 of 40 runs of `relays-lie` (300 peers, seed 11, 300 ms), but dropping
it at the heal spared peers every stale frame after it. The backlog now runs on until the last post.

**Do the checks bite?** Of eight deliberate faults, the quick suite caught six: no seal check, no ladder, no `Behind`,
no staleness, a short silence timer, a bridge that keeps pushing. Refusing while an attempt is open got through until
`overload-stutter` was added. Removing a child's check for cycles still does, probably because the path then grows until
parents prune it.

**Open.**
- No relay knows how tall its subtree is, so one that its bridge sends deeper pushes members past six hops until the news
  reaches them. A member caught by two such moves in a row fails the depth check: `mesh-split`, seed 12000, 1,200 peers and
  300 ms, at ef10ba2, the only failure in 330 runs of that size with new seeds. Its deliveries were on time.
  Seeds 12000 to 12059 of four mesh faults at that size failed so 3 times in 240, and 2 times when relays with relay children kept to
  the first three levels, so that rule was dropped. The one case that I traced was also two moves, each under a second.
- The margin at 300 ms is thin: several rounds of mending were for runs of 5.0 to 5.4 s. A deaf leader still gives up to 4.4 s.

## Hedges at 300 ms
About one run in 100 with a silent leader broke 5 s (1,200 peers; `bridge-power-cut` 30087 and `bridge-frozen` 30039, at 760516c). A hedge
reached its bridge just before that had heard of the new leader, and the next came an ack's three round trips later.

| the slowest delivery of a run, in 70 seeds of each scenario | mean | worst |
| --- | --- | --- |
| Every round waits 300 ms and three round trips | 4.31 s | 5.24 s |
| Only the first round waits for round trips | 4.08 s | 5.12 s |
| And a stalled lane stays stalled when the peer changes its bridge | 3.82 s | 4.28 s |

The quicker hedges then made `bridge-deaf` miss in 2 of 1,980 runs (300 peers, seeds 40019 and 40022). A stale primary was left 200 ms after the
standby was last *heard*, and a busy sender's standby now never fell silent. It counts from the standby's answer to its ping.

Not built: the bridge holds attempts while a home is silent, or sends them again to the new leader. The first delays sends whenever only a
feed's seat has failed. The second puts one attempt in two logs, so that neither's refusal would be final.

## Figures

50,000 peers, 16 shards, 12 bridges, 2 ms, one seed, at 5d5d2da (`--regions 4 --warmup 20s --duration 40s`). The slowest
delivery: bridge killed 45 ms, frozen or cut off 1.30 s; 30% of relays killed 45 ms, frozen 1.93 s, withholding 1.71 s; a
cut-off sender's post 2.56 s after the heal. Peers carry 96.7%, and over 90% from the fifth second of a cold start.

**A million, steady** (a385489, `steady --warmup 34s --duration 8s --regions 64`): every check held. 55.3 million
deliveries: p50 12 ms, p99 41 ms, max 45 ms; 1.000 copies; 94.0% by peers. Links a peer: p50 6, p99 54, max 130; a bridge:
p50 10,751, max 13,479. A bridge each second: 2,165 pushes, 1,185 from feeds, 6,341 beats and answers to pings. All had
joined after 30 s. It took 6.4 minutes and 37 GB, in a build that also printed progress and asked for huge pages.

**A million, with the storm.** The first try (c24b761) reached its 34 GiB limit before the closing checks. Heap profiles at
50,000 peers showed no leak. The returning peers add a quarter, and each window's slice kept the size of its channel's
greatest burst: 263 MB of 846 after 5 s of posting, 479 of 1,178 after 65 s. Windows now shrink. Two runs of `storm-minute
--duration 67s --regions 60` then held every check, each in 24 minutes on 5 cores with a heap of at most 41 GiB, 24 of it live.

| | d445e2d, seed 1, `--warmup 36s` | bcf9075, seed 2, `--warmup 44s` |
| --- | --- | --- |
| Live deliveries; p50, p99, max | 373 million; 12, 41, 51 ms | 365 million; 13, 74, 290 ms |
| The slowest catch-up | 10.9 s | 10.9 s |
| Deliveries by peers; in the worst second | 87.3%; 81% | 91.1%; 88% |
| A bridge's pushes a second; its links, at most | 3,732; 13,154 | 2,571; 13,118 |
| The largest shard | 11,616 | 9,894 |

Between the two, a returning crowd's meshes came to be rebuilt twice as fast, and its pushes to be gathered for 250 ms. In
the first run the crowd left before the cold start had ended, so newcomers took its places, and its passes let it back in over
the cap.

At 50,000 peers the same storm ended with every check held, and the slowest catch-up took 9.6 s; 22.8 s when all return
at once. In none of these did the gate's 1,024 places fill, so only its unit test covers turning reads away.

## Budgets, and real seats

**Problem.** Nodes were never too slow, so no loop through a queue could show. And homes were a model, which took a wiped disk for a kept
one and 300 ms for a force.

**Budgets follow the run's own calm.** The shared link had 17 packets a second for each peer. Rounds cut the need, so it was no longer
tight. With the budget measured in each run, 2 or 3 of 8 seeds fail with a peer's holding still switched off, and none with it on.
Switching off the lagging relay's rule changes no result, not even on a starved machine, so only its unit test and real processes speak for it.
Bridges are 35% busy and not 70%, since two seats at 70% cannot carry the third's members whatever they do.

**Wrong guesses,** each of which first looked like a fault of the product:

| The model had | Seen as |
| --- | --- |
| A bridge's timers and other bridges behind its peers' frames | 2,352 failovers of 800 peers in one run, and 11 s. The hub lets both pass: 499 and 2.8 s. |
| A peer's timer that lost its place whenever a frame came | Sends and repairs 6 to 9 s late on a weak machine |
| One budget for all machines, from the mean | Machines with many relays over 100% in calm |
| Reads turned away in any change of leader | 8 to 12 s at 300 ms |

**What real seats and mixed seeds found:**

| Fault | Seen as | Mended by |
| --- | --- | --- |
| Over 300 ms a follower's word is always older than the leader's, so a feed went home only by luck | A move in calm, 30 s late | Going home asks for a bounded round trip, not a fresher word |
| A peer lost its parent with the leader, and heard of the late messages only at its next beat | 5.1 to 5.6 s at 300 ms | A beat when the feed has caught up: 4.3 to 5.4 s in the same eight seeds |

A beat as the home stopped being stale gained nothing: a new seat is trusted a round trip before its runs come.

**Sweeps of `mixed`,** with 600 peers on four bridges. The second was cut short.

| Seeds | Round trip | Over 5 s | Slowest |
| --- | --- | --- | --- |
| 1001–1500 | 2 ms | 3 of 500. One more had refusals, and one more a member too deep for 2 s. | 6.6 s |
| 179 from 1501 on | 300 ms | 51 | 7.7 s |
| 116 from 2001 on, with the beat after catching up | 300 ms | 22 | 6.6 s |

At 2 ms, one was an idle peer that did not hedge a dial to a frozen bridge after a partition. That rule has gone. The other two remain:
a busy sender returns with a crowd as a bridge fails, and its queued posts leave a few at a time, behind a machine's queue of half a second.
At 300 ms, those that I traced were sums. An election takes 2.5 s and a feed's move 0.9 s, and a peer that has lost its parent too then waits
out the ladder and pulls. A sender that returns into an election adds its reconnection instead.

[Two events at once](two-events.md) continues this.

## Do the guards guard?

| Taken out | Result |
| --- | --- |
| A peer's holding still | Two of the mesh's tests fail, and 1 of the 8 seeds of `TestASharedLinkRecoversFromAFailover`. |
| The gate and the lagging relay's rule | `crowded-door` collapses in 5 of 5 seeds, with waits of 15 to 29 s. With them all 5 hold (600 peers, 2 ms). |
| Only the lagging relay's rule | Nothing changes in that scenario. Only its unit test speaks for it. |

`crowded-door` has 60% of the peers return at once to bridges that are 70% busy. Its gate is the simulator's model of the door. Its size was chosen after seeing both: with 160 peers it
collapses with the gate too, in 4 of 5 seeds. The peers' share stays near 55% and the bridges' queue grows for 40 s. The cause is not traced.

## One of each

Connections are shaped by `test/rig/shape`, processes are started by `test/rig/launch` or by the product's own `up`, and events are ordered by `test/sim/agenda`. A bridge's trunks are now a core:
the simulator's copy had dropped an attempt's term and its doubt. Subscriptions, downloads and paging are still copies.

`groupsim` and `sendsim` keep their own worlds. The first needs envelopes that are doubled, reordered or intercepted, and the second a disk with a byte rate under 12,000 posts a second. The
network's model has neither. `sendsim`'s log is still a model, though it now applies entries with the real core.
