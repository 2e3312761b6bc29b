# A host of peers that is too weak

**Problem.** Among any two dozen real machines, one is weak. The rig's `weak-host` cuts two of nine hosts to 60% of the packets, or the processor time, that they had used.
Their peers then waited 12 to 25 s, and the others up to 21 s. The targets are 5 s and 2 s.

**The floor.** A relaying peer gets about five writes a second and makes as many, and each is acknowledged. A peer that takes one write from its bridge every 0.8 s needs about a fifth of that.
So the steady state is easy, and the whole problem is how to get there.

## What fills the link

I captured every packet of one weak host. Its queue was full within a second, and the round trip went from 2 ms to about 0.9 s. TCP repeats after 200 ms, and a link that carries a write a second has not yet learnt the new round trip.
So each write left three times, and each copy was acknowledged. In the worst half second the peers sent their bridges 244 new segments and 616 repeats, on a link that passed 1,050.
That holds for whatever a peer does about its queue too: a repair, a ping, a word to a parent, or an orderly close.

## Options

The slowest delivery on the weak hosts, in seconds, with 2,000 peers on three cores and one trace. Each figure is one run, and repeats of one variant differed by about 2 s.
The first five have two weak hosts of nine, and the rest one of four, whose queue is shorter.

| a late peer… | slowest |
| --- | --- |
| holds still, and rests after 4 s (0.7.0) | 17.1 |
| rests at its first late beat, with pushes 0.8 s apart, and ends each edge with the next message that it carries | 18.7 |
| the same, and nobody closes an idle link | 25.6 |
| closes all its links at once | 14.3 |
| the same by a TCP reset. The link was free after 6 s, where it had taken 11. | 14.3 |
| the same with one weak host of four; also without holding still; ending edges one by one | 7.3; 6.6; 6.0 |
| also times its parents' pushes, and so acts sooner (three variants) | 8.6 to 9.1 |
| first drops only its children, and rests up to 4 s later; the same, timing only beats | 9.8; 16.6 |
| times pushes and rests at once, with parents spread over addresses, and bears 1.6 s more of its bridge's silence | 5.6, 4.4 |

I then ran ten variants of the trigger at full size, three times each. They differed in whether one late frame is enough, in the threshold (80 or 200 ms), in the wait before a repair, and in the gap between pushes (0.8 or 1.5 s).
That machine was losing up to a third of its processor time to other tenants, so the waits ran from 4 to 26 s and ranked nothing. In the quietest round nine of the ten gave 4.1 to 4.9 s.
The noise did show what a false alarm costs. In that round the eager triggers left peers 60 to 80% of the deliveries, and the most careful one 83%. So I took the careful one.

**Chosen.** Beats and relayed pushes carry their sender's clock. A peer rests when all frames have waited 200 ms for 150 ms, unless they all came from one parent. It resets its links to other peers, and its bridge writes to it every 0.8 s.
That replaces holding still, the old rest and a lagging relay's refusal.

At full size, with 4,500 peers on seven idle cores, three seeds, in turn with the commit before. Both have the bridge's scheduler.

| `rig weak-host` | the weak hosts, before | after | the other hosts, before | after |
| --- | --- | --- | --- | --- |
| Short of packets | 11.8, 18.4, 20.3 | 5.6, 6.2, 6.6 | 7.6 to 17.5 | 2.6 to 5.5 |
| The same across regions | 14.9, 16.0, 25.2 | 5.6, 6.7, 8.1 | 13.2 to 20.6 | 2.7 to 4.1 |
| Short of processor time | 16.1, 21.1, 23.6 | 5.6, 5.7, 5.9 | 10.0 to 14.6 | 2.6 to 3.5 |

The other hosts' figures include posts that were sent from a weak host. Up to 19 sends were refused, where it had been 42 to 217.
In `storm --short-of processor --regions --peer-cores 0.5`, where every host is nearly full, the slowest fell from 6.6, 6.8 and 7.1 s to 4.5, 5.5 and 6.0.

## Parents by address

The first peers to arrive become the shallow relays, and they often share a machine. With nine hosts, the busiest passed 1.47 to 1.84 times the mean of packets (five runs). With four it passed 1.04 to 1.52 (seven runs).
A relay now comes last if its address serves 96 more edges than it takes. With four hosts that gave 1.05 to 1.16 (twelve runs). One peer cannot pass that bound, so it only affects peers that share an address.

## Wrong guesses

- **Ending edges one by one would be cheapest,** since a word to the parent can replace an acknowledgment. But that word is repeated like any other, and a reset is not.
- **Seeing the queue sooner would be enough.** It gained nothing until peers also stopped leaving their slow bridges.
- **Any standing queue calls for a rest.** In the simulator's `congested-bridge-frozen`, at 300 ms, six of 45 seeds then passed 5 s, the slowest with 6.2. A failover's backlog passes by itself, and taking the meshes apart added to it.
  No rest now begins within 5 s of a failover or a stale home, and the slowest of those seeds takes 4.6 s, as it does with no rests at all. A crowd at the bridge counts too, since one made most of a simulated machine rest.
- **Every rest could last 10 to 50 s,** as in the runs above. After a passing overload, a simulated network was then still rebuilding its meshes half a minute later. A first rest is now half as long.

## What is left

With those last changes, and peers that are slower to leave a bridge, three new seeds gave 5.3 to 5.6 s short of packets, and 4.1 to 5.2 s short of processor time, with nothing refused.
In the smaller runs the slowest posts were those of the first two seconds, when about half of all packets were dropped. Between 11 and 51 peers still left a living bridge, because their own queue looks like its silence.
Short of processor time, the slowest wait before the fault was 2.9 to 4.1 s, where the earlier runs had 0.6 to 3.1. I did not trace that.
