# How seldom a bridge can speak

## The problem

Once [rounds](rounds.md) had merged the pushes, beats were most of a bridge's packets: one a second to every peer, and an ACK for each.
The prototype made them rarer, and paid with the number that matters. With a bridge frozen, its slowest delivery went from 1.3 s to 2.3–2.7 s,
since a missed beat was the only way for a peer to learn that its bridge had gone.

## Options

| option | result |
| --- | --- |
| A beat a second, as at 356f9af | 5.83 writes a peer-second, frozen max 1.45 s (3,000 peers, one busy machine, one run each) |
| **A beat each 1.6 s that rides on a push when it is half due, and a hint from the other seats** (b8a65e7) | 5.34 writes, frozen max 1.16 s |
| Rounds as the heartbeat, with no beat for a peer that has a parent | Not built. By arithmetic it saves 0.2 writes more, and a relay could then hide a silent bridge. |

The three seats of a shard already exchange counts five times a second. A seat that misses three, while it still hears the third, tells the silent seat's peers
over their standby links. Each pings both bridges, and leaves only if the standby alone answers. So the hint cannot move anyone by itself.
A peer with no standby cannot be hinted, and asks for beats twice as often.

## What failed

- **Hints first made things worse** where the cap leaves no room for every standby: 11.9 s in the simulator at 300 ms. The hinted peers dialled, and the full bridge shed
  quiet standbys to make room, just those that were about to be promoted. A standby's Hello now names its primary, and the bridge spares those of a silent one: 3.5–4.9 s.
- The first hints went to every standby, not only to the silent seat's peers (8d03e77).
- Longer beats broke "a grant's end is acted on within 1 s", which had ridden on them. It has its own sweep now.

## What it costs

My one-run figures were too kind. On a quiet machine, three runs in turn with 356f9af, 2,000 processes: frozen max 2.06, 1.80, 1.97 s against 1.44, 1.27, 1.31.
In the eighth it was 2.43 s, and 0.91 s between peers that stayed with their bridges. So the loss is smaller than the prototype's, but it is not gone.
I did not trace it. [Step by step](rounds.md#each-step-by-itself), the beats and hints changed neither the CPU nor the frozen maximum beyond noise, and most of the loss came later.
One part is known: a peer whose parent has vanished learns of it only from its own next beat.

A rolling restart of the benchmark's network takes 9.2–9.7 s, against 6.6–7.2. A draining bridge sends each peer away at its next beat, which is the likely reason.

Rarer beats also showed in `TestALargeChannelFormsADeepMeshThatRepairsItself`, which I loosened (00df0a7) where I should have mended the product.
It has its strict form again, since [siblings are warned](mesh-cost.md#pacing-by-answers).
