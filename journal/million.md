# The million

## The runs

All are the `million` script: a cold start, calm, the town square's leader killed, restarted and frozen, then a fifth of the peers away for 20 s and back at once.
Bridges have three-core hosts, and peers four-core ones with about 2,700 each. Each row is one run. None repeated or misordered a message.

| peers | commit | deliveries over 5 s | slowest | what it showed |
| --- | --- | --- | --- | --- |
| 125,000 | 039d18b | 701,210 | 15.4 s | Handshakes for new parents fill the peers' hosts. One host's record was not fetched. |
| 125,000 | 82af6cb | 293,255 | 21.8 s | Every subscription reread its first message |
| 125,000 | ff1412c | 472 | 8.0 s | |
| 125,000 | f3d1a16 | 112, of which 103 on one host | 5.8 s | |
| The slice | ff1412c | 801,268; 48 sends unanswered | 17 s | Its stand-ins keep the peers' hosts 85% busy, so it overstates |
| **1,000,000** | 0b267a5 | **301 million of 894 million;** 2,987 sends unanswered | 168 s | **Collapsed at the kill, and never recovered** |
| 500,000 | 0b267a5 | 371,528 of 332 million | 28.4 s | Held through the kill and the freeze; late in the storm |
| 500,000 | 02968da | 52,680 of 332 million | 24.4 s | The same hosts and trace, run just before the row above |
| The slice, with a bridge frozen in the storm | 6ed9032 | 133,214 of 103 million | 12.9 s | All caught up in 15.2 s. Its peers' hosts were 80% busy in calm. |
| **1,000,000** | 5a688c0 | **4.3 million of 906 million;** 12 sends unanswered | 28.5 s | [Held through the kill and the freeze](#the-second-million); late in the storm, and on one host |

A real partition of a fifth of the eighth had 43 late deliveries at ff1412c (9.3 s), and 230,823 at f3d1a16, which lacked [`leisure`](mesh-cost.md#wrong-guesses).
At 37b54d8 three runs had 176,454, 301 and 687. I mistimed two of them: the first was healed 1.5 to 2.5 s after the trace said, and counts that against the product, and the second's cut was ordered twice.
In the last two nearly all late deliveries were on one weak host.

## The collapse

The million joined in 31.9 s, and its calm minute had a median of 295 ms, with one local incident of up to 15.6 s. Then one bridge of 192 was killed. By the end peers had made
635,000 dials of third seats, 2.6 million urgent dials, 1.1 million moves for silence and 458,000 for staleness, and bridges 2.0 million probes of late homes.

The loop, as I read it from those counters and the code:

1. The town square's home elects a leader, and so is stale on *every* bridge at once.
2. Each bridge beats all its followers at once. Each of them pings both its bridges, asks again, and dials a standby or the third seat.
3. Those packets fill the weakest bridges' hosts, which were 85–95% busy in calm. Their feeds fall behind, so more homes turn stale there, and each late home is probed on three seats five times a second.
4. Peers of those homes do the same as in 2, and move to the next bridge.

I had assumed that "an election moves nobody" was enough. Nobody moved in step 2, but finding that out cost each follower several packets and a handshake, at the worst moment.
The eighth has a sixth of the bridges' traffic among themselves, and enough slack to absorb that.

## The change (02968da)

The bridges answer the question for their peers. The seats of a shard list their overdue homes in the counts that they already exchange. A home that all three lack is marked
`everywhere` in beats: the peer shows `stale`, and does nothing. Peers are beaten out of turn only for a home that another seat may have, and at a bounded rate. Probes slow down when many homes are late.
A seat that is not heard may have anything, so a bridge that is cut off still sends its peers away.

| on 500,000 peers, one run each | before | after |
| --- | --- | --- |
| Moves for staleness | 13,465 | 4,384 |
| Dials of third seats | 3,052 | 1,564 |
| Probes of late homes | 37,782 | 28,579 |
| The slowest between peers that stayed, in the storm | 19.7 s | 5.7 s |
| The slowest after the kill | 1.5 s | 2.9 s |

That did not cure it. The old code did not collapse at half the size, and the three parts were not measured apart.

A second reader then found that a seat which is often a little late would never count as having a home, so that peers could wait without bound.
The mark now lasts 2 s at most, which covers an election, and another seat's count of doubtful homes no longer matters.

The TypeScript client follows the same rule. In its model an election cost it nine pings, a dial and a new standby, and now costs nothing.

## Reproducing it for a thirtieth of the cost

What the million had, and the half did not, was bridges' hosts with no room. So I gave 31,250 peers six bridges on *two*-core hosts: 60 cores in all. They were 67% busy in calm, and one kill made 559,927 deliveries late, by up to 63 s.
I should have tried that before the first million. Two lines of work followed, both on those machines: [half the bridges' writes went](mesh-cost.md#pacing-by-answers), and [a strained bridge sends less](strain.md).
With the first alone the kill cost 3.1 s, and with the second alone 2.7 s.

A storm's reads of a bridge's own homes each cost a quorum check. They now gather behind an unanswered one (6ed9032): 100,061 questions in a run before, and 20,603 after.

## The second million

It joined in 27.7 s. The kill cost 2.0 s and the freeze 2.4 s, where the first run never came back from the kill. Moves for silence fell from 1.1 million to 57,000, and urgent dials from 2.6 million to 30,000.
The late deliveries have two causes:

- **The storm, about nine in ten.** Every host has some 10,000, so I take them for a few slow posts to large channels, and not for slow readers. The queued posts of the 200,000 who dialled in one instant had a p99 of over 9 s.
  The bridges' hosts were 89% busy on average, and 256,000 dials timed out in the whole run. Between peers that stayed, the slowest took 9.4 s.
- **One host of 368,** 90% busy in calm, fell behind in the first seconds and took 40 s to come back. It has the slowest delivery, and the unanswered sends that the report lists.

The eighth on eight-core hosts, which have twice the peers behind one ceiling of packets, failed much as that host did: 8.2 million late at 37b54d8, beginning before the freeze, with the hosts only 64% busy.

Neither [holding still](congested-links.md) nor [patience with a slow parent](mesh-cost.md#repairs-in-a-storm) was enough for such a host. After this run I added [a rest](mesh-cost.md#a-starved-peer-rests), which has not run on the million. With it the eight-core hosts had 6.1 million late, so it does not cure them.

## Deliveries that the lab called lost

The lab owed a peer that joins a channel in mid-run every message from 5 s after it *asked*, and so counted what a slower join passed over as lost: 169,685 in the first million.
Promise 7 counts from when `Subscribe` returns. The lab now records that time and counts those as late (7ba88c2), and the second million lost none.

## What remains in the storm

The 200,000 fetch 23 GB, and the slowest was caught up in 23 s, against a target of 15. Tried: a lane of their own at two prices, a second line, history from the feed's last two minutes, one question for a home's reads,
and rounds on every second tick. Not tried: catching up from neighbours, and resuming TLS sessions. A peer with nothing to send could put off its first dial, but it cannot know that it is in a crowd, so every phone would pay for that.
