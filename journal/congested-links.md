# Peers on a congested link

**Problem.** On slow four-core machines that ran 80% busy, the stand-in broke the 5 s for up to 255,582 deliveries when a fifth of the
peers were cut off and when they returned. Machines that had stayed connected were 10 to 20 s late for all their 782 peers.

| commit | cores a machine | CPU a delivery | power loss | heal | late | machines with over 100 late |
| --- | --- | --- | --- | --- | --- | --- |
| 32959cd, seed 73 | 4 | 248 µs | 6.2 s | 23 s | 255,582 | 32 |
| 7b9cc5a, the same trace and machines, 5 minutes later | 4 | 231 µs | 1.35 s | 12.6 s | 23,364 | 8 |
| 3d1f735, seed 76, new machines | 4 | 226 µs | 2.6 s | 18.5 s | 181,931 | 23 |
| 3d1f735, the same trace, new machines | 8 | 221 µs | 1.37 s | 2.4 s | 0 | 0 |

I first took it for a shortage of processor time, and for a possible regression. But the peers used only 73 of the 256 cores. I inferred
that the rest went to the machines' tunnels, which cost by the packet. So I built a bed that limits packets: 4,000 peers on ten
hosts that each need 5,000 to 7,500 a second (a script that [the rig](rig.md) has replaced). At 9,000 with a deep queue it failed in the same way.

**Cause.** A queue of 100 ms makes every parent look slow. Each channel then asks two neighbours and its bridge, which doubles the
packets. Two such repairs cost a parent its place, and dials rose from about 40 a second on a host to 200. Pings then came late, and
peers failed over. Each step deepened the queue, so it outlasted its cause. One trace gave 12,295 late in one run and 3,973 in the next, so the
gap between the two commits above may be chance.

## Options

A peer can tell its own queue from a neighbour's fault, because its bridge's beats stray from their rhythm. One run each, on one trace,
with an MTU of 1,500. The figures are the slowest delivery after the cut; after the heal; and the number late.

| a congested peer… | 9,000 packets a second | 7,500 |
| --- | --- | --- |
| does nothing new | 16.3; 7.7 s; 3,973 | |
| only spaces its dials | 6.7; 3.2 s; 25 | |
| also waits longer for neighbours | 5.2; 2.9 s; 1 | |
| also asks only its bridge | 3.0; 4.6 s; 0 | 4.5; 5.6 s; 94 |
| leaves a slow parent for the bridge | 3.2; 4.1 s; 0 | 37; 22 s; 174,515 |
| the same, and the bridge gathers its pushes and books it a turn | 2.5; 2.9 s; 0 | 5.3; 4.6 s; 4, and in other runs up to 220,588 |
| leaves all its parents at once | | 31; 17 s; 100,306 |
| drops all its neighbours at once | | 32; 16 s; 150,527 |
| holds still, and is more patient with pings | | 30; 14 s; 4,716 |
| the same, with TCP's idle probes 2 minutes apart | | 2.2; 4.8 s; 0 |

**Wrong guess.** I expected a retreat to the bridge to win, since a peer that relays nothing and gets four pushes a second needs a third of the
packets. But taking a mesh apart costs over a second of ordinary traffic just when the link is full, and the bridge's link was
then the one that filled. Every change to a mesh costs packets, so the best one under congestion is none. The retreat never held, and was not committed.

**Chosen:** hold still, as [architecture](../docs/architecture.md#gossip) describes. Go probes an idle connection every 15 s from both ends, and a
peer has about 17 links to others, most of them idle. By arithmetic that was a tenth of its packets. Probes are now 2 minutes apart, so a
run shorter than that sees none, and overstates the saving by an eighth.

The simulator then got a shared queue, and shows the same. With a bridge frozen and 17 packets a second for each peer, 6 of 24 runs took 10 to 26 s
without the rule and none over 4.8 s with it. With 14, all 24 took 20 to 39 s without it, and 3 took over 5 s with it.

## Missed at first

- Pings were judged by the peer's one round trip, which follows the nearer bridge. With the primary 300 ms away and the standby 10 ms, a peer on
  idle links was congested for 28 s of its first minute. Each link now has its own. The simulator has one round trip for all pairs, and could not show it.
- Channels took the scarce dials in a fixed order, so one whose contacts all failed took 18 of 18. The order is now drawn.
- At the seed and size that `go test` runs, all three `congested-…` scenarios pass without the rule. At 300 peers and seeds 1 to 8, the two with failed
  relays still do, and `congested-bridge-frozen` fails 3 times at 2 ms and once at 300 ms. `TestASharedLinkRecoversFromAFailover` runs those at 2 ms,
  and so guards the rule. The relay faults fail without it only at 14 packets a second for each peer.

## Fewer packets after a fault

Holding still left two runs over 5 s: the heal on narrow links at 5.10 s, and `congested-bridge-frozen` at 300 ms with seed 59 at 5.4 s. Over 200 seeds,
6 took over 5 s. A count of seed 59's packets showed the queue growing for 1.5 s before any peer knew that it was congested. About 200 dials
made most of it: the bridges introduced members to the relays that had just failed over. The sender's bridge had also gone on passing its attempts to the
frozen leader, until a feed named the next.

| the bridge… (300 peers, 300 ms) | seeds | median of the slowest | slowest | over 5 s |
| --- | --- | --- | --- | --- |
| does nothing new | 200 | 4.11 s | 5.61 s | 6 |
| sends past a seat that it has not heard for 1.6 s | 200 | 3.97 | 5.60 | 5 |
| introduces nobody for 4 s after a crowd has moved or pulled | 200 | 3.81 | 5.06 | 1 |
| seals only every 200 ms for 5 s after that | 200 | 3.63 | 4.56 | 0 |
| does all three, at 250 ms | 300 | 3.52 | 4.18 | 0 |
| the same, but seals slowly only when peers report late beats | 300 | 3.70 | 4.89 | 0 |
| the same, but only when many pull or a crowd returns | 300 | 3.58 | 4.93 | 0 |
| **slows and holds when many pull, a crowd returns or a feed brings a backlog** | 300 | 3.53 | 4.25 | 0 |

Slow seals work because a third of all deliveries are of the busiest channel, and at 30 ms hardly any two shared a packet. Counting every failover as strain
was simplest, but raised the p99 of a minute with a killed bridge from 39 to 217 ms on idle links. I expected the peers' own reports to be the best sign, and they came too
late, when the queue stood. The chosen signs leave that p99 at 39 ms. A returning crowd raises the others' p99 from 40 to 229 ms. Putting off the
renewal of tickets gained nothing more.

On narrow links the old code passed at 7,500 packets a second when it had ten cores, so I also ran 6,000. There, three runs of 672aca3 had none late (slowest 3.2 s), and a3e5b2a had 6, 18 and 91,409 (19.8 s). At 7,500 the slowest took 2.6 and 3.4 s.
A reviewer found that signs 3 s apart began the hold anew each time, so that nobody was ever introduced. A new hold now needs a beat of calm.

## What did not help, and what is left

- A longer wait for the parent, by depth and lag, made a real failure cost a second more. Over 300 ms round trips a shorter one helps: capped at
  300 ms, 1 of 60 runs of `congested-bridge-frozen` passed 5 s, where 3 had.
- Replacing standbys 2 to 6 s later took seed 59 from 5.4 to 5.3 s, and was dropped.
- Lengthening the 1.3 s of silence by the lag would cost every failover on a busy machine that much, and was left out.
- With peers held to four fifths of the processor time that they need, 9,480 deliveries were late where 457,519 had been, and with three fifths
  114,488 where 1,120,255 had been. The old code took over two minutes to recover from the second. With the bridges starved too, both collapsed
  for over a minute.
- With the peers on three cores of the five that they need, slow seals left 3,511 late against 5,372, in one run each.
- Three bridges on one core do not carry 4,000 peers. Peers left silent bridges in turn, and in two runs of three not all had joined after 90 s. I let the wait for a standby
  double with each such move, up to 32 s, and they still did not join. With failovers switched off, all was saved but up to 60 s late. So it is mostly a lack of
  capacity, and I dropped the rule.
- One peer that dials again ten times a second can keep its bridge strained, which costs the others up to 250 ms.
