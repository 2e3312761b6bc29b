# A strained bridge sends less

Part of this design has since been replaced: see [Slow is not dead](slow-is-not-dead.md).

## The problem

[The million collapsed](million.md#the-collapse) when one bridge was killed. Two rigs show the same in small:

- **Real machines:** the `million` script with 31,250 peers and six two-core bridge hosts, which run out of packets. One host is much weaker than the rest, so runs vary widely.
- **One machine:** each bridge in a network namespace, whose link passes only so many packets a second and queues 3,000. The limit is a share of that bridge's own traffic in calm.

A throwaway build counted every frame by kind, and every dial and move by cause, each second. Each figure below is one run.

## The loops

1. **Standbys.** A kill leaves two thirds of a shard without one, and all dialled within 2 s. A dial is some 16 packets, or several seconds of a member's traffic. The door feels only its own process,
   and most of those packets come before it.
2. **Silence.** Beats that queued behind that were taken for silence. Each doubt was an urgent dial, each dial that timed out another, and each move needed a new standby. With 12,000 peers, dials
   went from 600 a second to 2,000 and stayed there, Raft's frames from 2,000 to none, and in later runs half of a bridge's packets were retransmissions.
3. **A dead seat counted as one that may have a stale home,** so the mark `everywhere` was never set in the shards that had lost it. Nearly all their peers pinged both bridges.
4. **The second line.** After 20 s at a door a returner dialled another as urgent. A whole storm did so in the same second, past the gate. That is one of the two things that had defeated it.
5. **The door's blindness** is the other. Where three bridges share a core, or a tunnel takes the host's, the queue is outside the process.
6. **A link's frames each took a turn at the lock.** A peer sends one `Standing` for each channel, so in a crowd its next send or ping waited for dozens of turns. The same post took 5.5 and 7.9 s in two runs.
   This may be why single peers stalled for 50 s under starvation, but I did not prove that.
7. **Hints.** A host that was busy with standbys lost its counts for 600 ms. The hint's pings then kept it from answering, and thousands moved.

## The design

The seats already exchange counts five times a second. They now time them, and the least of three samples, over the usual round trip, is a standing queue wherever it lies.
A queue on the way to *every* other seat is the bridge's own.

| who | does what |
| --- | --- |
| A bridge with its own queue, or one that has just lost a large fellow seat | Puts each beat off by up to 1.2 s, and says so in the beat before (`slack_ms`). It beats nobody out of turn. |
| Every seat | Marks most beats `hold` while the shard has a queue, a line or a crowd, and ever fewer afterwards. Standbys and call backs wait for an unmarked one. |
| The door | Holds returners and spares for the measured queue as well. |
| A peer | Has one budget for all other dials beside a primary, and expects a late beat after a failure. |

The bridge draws each mark at random, so it need not know who lacks a standby. A beat without the new fields behaves as before, so old and new programs can talk.

Deleted: the standby's wait after a crowd (`crowdWait`, `crowdSpread`), its rest after two quick moves (`restUntil`), and a hand-written token bucket. The change adds more than it deletes.

## What each step gained

On real machines, of 19.4 million deliveries. Other work landed between the rows, above all [faster meshes](mesh-cost.md) after the third and shared quorum checks after the fifth, so no row is one change alone.

| state | late | slowest: all; stayed; ack | urgent dials |
| --- | --- | --- | --- |
| 0.2.0 | 559,927 | 63; 27; 30 s | 13,976 |
| Hold, slack, the budget, the dead seat | 88 | 14; 4.7; 4.9 s | 2,518 |
| Nearly the same, but the freeze hit a full bridge | 101,768 | 26; 9.6; 17 s | 4,143 |
| Slack made at a seat's loss, and hints that do not wait for it (7545495) | 4,778 | 24; 4.5; 9.5 s | 937 |
| A second line that passes nobody; short absences pass the crowd (28e5571) | 6,059 | 9.3; 4.4; 8.6 s | 1,957 |
| The door heeds the queue (4e3d8c8) | 43 | 8.2; 4.0; 7.1 s | 130 |
| Urgent callers pass the gate sooner | 6,280 | 10; 6.5; 6.5 s | 3,755 |
| And a link's frames share one turn | 240 | 5.5; 4.1; 3.8 s | 4,119 |
| Later hints for large seats, without the quicker urgent lane (61c41d2) | 45,314 | 13; 6.9; 7.7 s | 3,711 |
| All, and slack lasts while standbys return (ff835aa) | 103 | 15; 3.8; 3.8 s | 2,872 |

A full bridge frozen by itself, on 7545495, cost those who stayed 2.5 s.

On one machine, 6,000 peers return to 6.5 GB on three bridges that share a core, beside 1,500 who stay:

| state | late | slowest of those who stayed | all caught up |
| --- | --- | --- | --- |
| Hold and slack | 10,229 | 3.7 s | 127 s |
| The second line | 5,016 | 4.7 s | 120 s |
| **Only the door's heed of the queue added** | 0 | 2.0 s | 85 s |
| ff835aa | 0 | 2.1 s | 92 s |

| also on one machine | result |
| --- | --- |
| 3,800 peers and their bridges on two cores, 0.2.0 beside ff835aa | 229,478 late against 116; 47 s against 6.2; 5,306 moves against 3. With 2,500 both hold. |
| A bridge held to 60% of its packets for 20 s | 2.4 s. Three peers moved, and dials did not rise. |
| 22,500 start at once; bridges on 4 cores, peers on 8 | 19.1 and 17.4 s, and no failed dial. 2.7 dials each by then, and 3.5 with every standby, of which 0.5 are refusals. |
| The same over WebSockets; bridges on 3 cores, Node on 9 | 22,288 in 24 s and 22,310 in 27, which was every place in that map, with 3.1 dials each. Node's cores were full. |

## What still fails

- **A kill that the survivors cannot carry.** With 4,500 peers on three bridges at 70 to 88% of their packets, the failover alone overfills the queue. The link between the last two bridges then loses packets,
  so there is no quorum, and repeats of sends keep the queue full. Most runs fell 40 s behind until the limit was lifted. Two of the last three got through the kill in 5 and 8 s, and fell behind at a freeze 14 s later. It was not run again after 28e5571.
- **A host of peers at 60% of its packets.** Its own peers, and their posts, are up to 20 s late, and they move for nothing. All is steady 5 s after. Dials of bridges rise from 8 a second to 130, and all dials do not.
- **Bridges split two and two, in large shards.** Slack keeps peers from their third seat for some seconds. That is from the code, and was not run.
- Small networks get little of this, since the least paces are absolute. The simulator's `crowded-door` with 160 peers is 22 s late.

## Wrong guesses

- **TCP's cap of 1 s on its back-off** looked like the loop, since every segment is repeated once the queue is that long. A cap of 8 s for peers' links cut the retransmissions in a collapse from 2,000 a second
  to 300, and the collapse stayed. Not kept.
- **Skipping every second round** under slack cost a tick in faults and even in calm, and saved little once meshes formed faster. Only a channel that is pushed to hundreds does it now.
- **A silent seat, like a dead one, as lacking the home.** Split two and two, subscribers then waited 6.4 s. It holds only for a bridge with slack.
- **Waiting for the queue to show** after a kill. The counts are lost in the same burst, so the slack is made from the size of the lost seat.
