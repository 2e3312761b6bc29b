# What a return and a failover cost

**Problem.** A return cost bridges 57 segments and took 5.7 handshakes in all, and a failover 41 and 2.8, just when the bridges had least to spare. The aims were 20 and 2, and 10 and 1.
The floor for a return is 9 segments: five for TCP and TLS, one request, one answer, and their acknowledgments.

## The changes

- **One write answers.** The link is corked from the Hello or the Promote until the first read has written, or for 5 ms after the last request, and never for more than 200 ms. A post ends the wait at once.
  A fixed wait of 20 ms was the other option. It fails in a crowd, where a join waits longer than that for the bridge's lock.
- **A handshake's answers carry its acknowledgments.** Linux otherwise sends a packet for each of a connection's first segments.
- **A pass names the address at which its holder was reached,** so a relay that returns or fails over is not called back. It is checked again after ten minutes.
  Taking the peer's own word would have let it send other peers to any port at its address.
- **A hint needs no ping of the standby,** and a peer that has moved does not ping at once.
- **Standbys and call backs come out of spare room.** Without room a seat allows five a second in each shard, where it allowed thirty.

## Counts

`BenchmarkReturn` and `BenchmarkFailover` count the kernel's segments for 150 peers with four channels each and no other traffic. So they are lower than the figures above, which included a busy channel's pushes.
Each is one run. The first second includes the beats of all the peers that are counted, which in a failover is about 4 segments.

| | segments: first second; in all | handshakes: with bridges; in meshes |
| --- | --- | --- |
| A return, 0.7.0 | 16.6; 24.9 | 2.4; 2.3 |
| With one write and the delayed acknowledgments | 12.3; 18.3 | 2.4; 2.3 |
| With all the changes | 12.2; 15.7 | 2.0; 2.4 |
| A failover, 0.7.0 | 19.6; 28.2 | 2.1; 0.3 |
| With those two and the pass | 14.6; 20.4 | 1.8; 0.2 |
| With all the changes | 18.6; 25.9 | 2.2; 0.4 |

A failover's figures vary with how many standbys the killed bridge happened to hold, and the last run shared its cores with other tests. So they show a gain of a tenth to a quarter, and no more.

The simulator counts the same under load, without pushes and beats. Its bridge does not cork, which adds four segments to a return.
A return went from 35.6 segments and 2.5 handshakes with bridges to 31.4 and 2.0. A failover went from 23.2 and 2.35 to 20.4 and 2.4, and its first second from 11 and 0.5 to 6.8 and 0.05.

## What is missed

- **A failover cannot cost one handshake in all while every peer has a standby.** A seat's loss takes as many standbys as primaries, so two are dialled for each peer that moves. Only their time can be chosen.
  Without standbys there would be no hints, and [an idle phone](quiet-phones.md) could not rest.
- **A return under load is still over 20 segments,** and over two handshakes with its meshes. About eight of the segments are the peer's reports on its new parents, one write for each channel.
- **The count for a failover depends on how many standbys the lost seat held.** Chance differences in a cold start had sent half of all standbys to one seat, whose loss cost 2.8 handshakes for each peer that moved.
  Standbys are now directed only to a seat with under half as many members, which gives 2.4 and 20 segments. A return stays at 32.
