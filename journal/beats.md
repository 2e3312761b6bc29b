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
| [Rounds as the heartbeat](#rounds-as-the-heartbeat) (ab73cdb, reverted in 9f8d437) | 6% more writes, 5% fewer at a bridge, and 5.4–5.6 s when a distant peer's path breaks |

The three seats of a shard already exchange counts five times a second. A seat that misses three, while it still hears the third, tells the silent seat's peers
over their standby links. Each pings both bridges, and leaves only if the standby alone answers. So the hint cannot move anyone by itself.
A peer with no standby cannot be hinted, and asks for beats twice as often.
[Later work](slow-is-not-dead.md) dropped those beats and the ping of the standby, and [idle phones](quiet-phones.md) now get rarer ones.

## Rounds as the heartbeat

In ab73cdb a channel with a post in 10 of the last 16 ticks is in every round, even empty, with its head, the time and the feed's staleness signed. The peer's own bridge says which
channels those are. A member repairs after two missed ticks plus the ladder's stagger. Its beats leave those heads out, and one with nothing to say waits 3.2 s in place of 1.6.

It was measured on b4037c3, and rebased afterwards. The traffic is `full-shard`, with the audience in `feed/source.go` multiplied by 100, so that channels wait for rounds as in the million.
Real runs are 10,000 packed peers on a quiet 32-core machine, seeds 8101 to 8103, the builds in turn: 15 s of calm, a frozen bridge, then 30% of the relays frozen.
Simulated runs are seeds 1 to 3, with 10,000 peers in calm and 4,000 in faults. Those begin 10 s into the posting and last 7 s. Only the simulator breaks single paths, and counts a bridge's writes to peers.

| | **beats** | rounds as the heartbeat |
| --- | --- | --- |
| Real, calm: writes a peer-second | 3.63, 3.62, 3.72 | 3.85, 3.88, 3.92 |
| A peer's µs a second | 414, 427, 411 | 467, 440, 431 |
| A bridge's cores, with all its saving | 0.99, 1.06, 1.01 | 1.08, 1.01, 1.00 |
| Real, slowest delivery in s: bridge frozen | 1.97, 1.52, 2.12 | 1.65, 1.44, 2.00 |
| Relays frozen | 2.37, 2.39, 2.42 | 2.28, 2.36, 2.36 |
| Simulated, calm: writes a peer-second | 3.64, 3.60, 3.64 | 3.92, 3.86, 3.92 |
| A bridge's writes to peers a second | 3622, 3608, 3607 | 3452, 3449, 3442 |
| Simulated, 2 ms: bridge frozen | 1.36, 1.60, 1.08 | 1.36, 1.60, 1.08 |
| Relays frozen | 2.17, 1.98, 2.09 | 2.18, 1.83, 1.98 |
| Some peers' paths to their bridge broken | 1.80, 1.90, 1.91 | **3.40, 3.49, 3.46** |
| Simulated, 300 ms: bridge frozen | 4.01, 4.04, 4.19 | 4.40, 4.08, 4.56 |
| Relays frozen | 3.78, 3.97, 4.17 | 3.77, 3.68, 3.55 |
| Paths broken | 4.15, 3.85, 4.02 | **5.40, 5.44, 5.63** |

Beats stay. The heartbeat breaks the 5 s, and costs more. It gains little in a fault, because the slowest delivery moves to a quieter channel, and hints find a frozen bridge before two ticks and a
repair can. In two of the distant freezes peers also carried less afterwards, 64% and 76% against 86% and 88% before. No other setting wins (simulated; calm is seed 1):

| variant | writes a peer-second; a bridge's | paths broken at 300 ms |
| --- | --- | --- |
| Beats | 3.64; 3622 | 3.9–4.1 s |
| Empty beats after 2.4 s | 3.94; 3516 | 4.6–4.8 s |
| Only channels with a post in 15 of 16 ticks | 3.68; 3549 | |
| Channels with a post in 4 of 16 | 4.49; 3442 | |
| No empty round, and everybody's empty beats after 3.2 s | 3.49; 3161 | 4.8–4.9 s in shorter cuts, and 3.2–3.4 s at 2 ms |

The last row shows that all the saving comes from rarer beats, and is paid for by a peer whose path breaks. Rounds cannot help that peer, since they reach it through its parent.
I had reckoned that the heartbeat would save 0.2 writes, where it costs 0.2 to 0.3, and that a relay could hide a silent bridge, which the signed time prevents.
My first build left the head out of the beat that announces the ticking, and frozen relays then took 3.0 s.

## What failed

- **Hints first made things worse** where the cap leaves no room for every standby: 11.9 s in the simulator at 300 ms. The hinted peers dialled, and the full bridge shed
  quiet standbys to make room, just those that were about to be promoted. A standby's Hello now names its primary, and the bridge spares those of a silent one: 3.5–4.9 s.
- The first hints went to every standby, not only to the silent seat's peers (8d03e77).
- Longer beats broke "a grant's end is acted on within 1 s", which had ridden on them. It has its own sweep now.

## What it costs

My one-run figures were too kind. On a quiet machine, three runs in turn with 356f9af, 2,000 processes: frozen max 2.06, 1.80, 1.97 s against 1.44, 1.27, 1.31.
In the eighth it was 2.43 s, and 0.91 s between peers that stayed with their bridges. So the loss is smaller than the prototype's, but it is not gone.
A later trace on real machines found the sum of an election (1.0 s), the round that the post then waits for, and the ladder of a peer that has moved. Such a peer is now served as it joins, and 2,000 processes take 1.0–1.1 s. [Step by step](rounds.md#each-step-by-itself), the beats and hints changed neither the CPU nor the frozen maximum beyond noise, and most of the loss came later.
One part is known: a peer whose parent has vanished learns of it only from its own next beat.

A rolling restart of the benchmark's network takes 9.2–9.7 s, against 6.6–7.2. A draining bridge sends each peer away at its next beat, which is the likely reason.

Rarer beats also showed in `TestALargeChannelFormsADeepMeshThatRepairsItself`, which I loosened (00df0a7) where I should have mended the product.
It has its strict form again, since [siblings are warned](mesh-cost.md#pacing-by-answers).
