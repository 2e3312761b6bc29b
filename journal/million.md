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

A real partition of a fifth of the eighth had 43 late deliveries at ff1412c (9.3 s), and 230,823 at f3d1a16, which lacked [`leisure`](mesh-cost.md#wrong-guesses).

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

**This does not show that the million is cured.** The old code did not collapse at half the size, so I have no reproduction, and no second million could be paid for:
starting it cost 204 core-hours and the collapsed run 255. The three parts were not measured apart.

A second reader then found that a seat which is often a little late would never count as having a home, so that peers could wait without bound.
The mark now lasts 2 s at most, which covers an election, and another seat's count of doubtful homes no longer matters. That form has not run on many machines.

The TypeScript client follows the same rule. In its model an election cost it nine pings, a dial and a new standby, and now costs nothing. It heeds a beat's slack too,
but not `hold`: it has no way yet to test a lone primary when a send stalls.

## Deliveries that the lab calls lost

The lab owes a peer that joins a channel in mid-run every message from 5 s after it *asked*. A join that takes longer starts later, and the lab counts the difference as lost: 169,685 in the million,
and 1 in the half at 0b267a5. That one is peer 460283, which asked to join in the storm, and got 243 to 288 of 242 to 288. Those of the million's findings that I read have the same shape, a late start with no hole.
But a report lists only a few, so I have not seen all of them. Promise 7 counts from when `Subscribe` returns. The lab now records that time for each join that took over 5 s, and counts what such a join passed over as late.
Whatever was saved after the return and missed is still lost: a post first tried after it, or, which is new, one whose ID is 1.5 s later.

## What remains in the storm

In the half, 100,000 returners fetch 10.4 GB. For some 10 s the bridges' hosts are 80% busy on average and the peers' 78–88%, and the door holds returners in line.
The slowest was caught up in 26 s, against a target of 15. Tried: a lane of their own at two prices, history from the feed's last two minutes, and one question for a home's reads.
Not tried: catching up from neighbours, and resuming TLS sessions.
