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
hosts that each need 5,000 to 7,500 a second ([`narrow-links.sh`](../lab/narrow-links.sh)). At 9,000 with a deep queue it failed in the same way.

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

## What did not help, and what is left

- A longer wait for the parent, by depth and lag, made a real failure cost a second more. Over 300 ms round trips a shorter one helps: capped at
  300 ms, 1 of 60 runs of `congested-bridge-frozen` passed 5 s, where 3 had.
- That one (seed 59, 300 peers) takes 5.4 s: 3.2 s of election, and then the backlog through a full queue. Replacing standbys 2 to 6 s
  later gave 5.3 s, and was dropped.
- Lengthening the 1.3 s of silence by the lag would cost every failover on a busy machine that much, and was left out.
- With peers held to four fifths of the processor time that they need, 9,480 deliveries were late where 457,519 had been, and with three fifths
  114,488 where 1,120,255 had been. The old code took over two minutes to recover from the second. With the bridges starved too, both collapsed
  for over a minute.
