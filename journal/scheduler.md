# One scheduler at each bridge

**Problem.** On [the rig](rig.md), bridges with three quarters of their packets in use took 48 s in a storm and 26 s in a failover, and never recovered from a choke of 4 s.
The queue stood in the network, where nothing merges or takes turns. TCP repeats a packet after 200 ms, and peers answer lateness with pings and dials, so the queue fed itself.
The door let in 300 callers a second for each thread, which was a sixth of what a free core can do, and too many for a thread under a quota.
[The manual](../docs/scheduler.md) says what was built.

## Why the prototype failed

A prototype allowed 64 overdue packets over all links. It cured a full link, made the cold start across regions four times as long, and on real machines turned a freeze into 51 s.
On the rig, with 0.45 of a core and regions, it took 23.4 s to start and 19.9 s in a freeze. Peers left a silent bridge 2,892 times, though only one bridge had frozen.
A count by cause in another such run showed that 1,400 had left a bridge that was alive. These causes come from reading its code, and were not measured apart:

- A handshake had no socket to be acknowledged on, so in a cold start it held its places for the full 200 ms. That allows 80 a second.
- One goroutine made all waiting writes, 64 at a time, and then queued for a processor. So the fuller the processor, the fewer heartbeats left.
- A handshake was priced at four packets, though it takes the processor time of dozens of writes. Urgent ones went as early as heartbeats, and each late heartbeat made another.
- A write that was already waiting did not move up when its peer was about to miss it.

## Options

The slowest delivery in seconds, with 4,500 peers and the peers of 0.7.0. Each figure is one run with seed 901, on six cores of a busy machine. "Freeze" is short of processor time (0.45 of a core), across regions.

| | storm | failover | freeze | its cold start |
| --- | --- | --- | --- | --- |
| 0.7.0 | 47.6 | 25.8 | 58.8 | 13.7 |
| The prototype, with its more patient peers | | | 19.9 | 23.4 |
| A rate that follows the delay ([the patch](scheduler-rate.patch)) | 23.2 | 23.9 | 15.2 | 13.5 |
| A window, sized by the most packets proved in any round trip | 44.8 | 27.4 | | |
| A window, sized by what was ahead of each write and how long that took | 18.6 | 9.8 | | |
| The same, with all writes in one line by deadline | 11.8, 14.7 | 8.7 | 12.0 | 14.1 |
| **As built** | 14.8 | 18.0 | 16.3 | 10.4 |

So the scheduler alone does not keep the 5 s. Its last changes were chosen with today's peers, and with the old ones they measured no better or worse.

**The rate** began only once a queue had shown, so that calm paid nothing. But a failover's first burst is thousands of writes in a few milliseconds, and it overflowed the link before any delay could be measured.
In a model it also swung at a round trip of 300 ms, with queues of 1.1 s, and of 0.45 s after tuning. The window needs no tuning for that: in the same model it kept the link full with 85 to 165 ms of queue, from 2 to 300 ms.

**The first window** remembered the rate of a link from before it was narrowed. Under loss, one acknowledgment also proved hundreds of packets at once, which passed for a fast link.

**Shares between due writes and pushes** were wrong. The pushes were the smaller class, so they never waited, while heartbeats waited for 2 s.

**The door** follows the delay for a processor. With one core it took 1,880, 2,050 and 2,310 TLS links a second, of guests that showed no grant. The rig's cold start fell from 10.4 s to between 2.9 and 4.1.
A floor of 50 handshakes a second made the simulator's `crowded-door` 13 s late, and one of 10 still broke three seeds of six, since a handshake takes those small bridges 30 ms.
With a floor that falls as the delay grows, all of 18 seeds with 160 peers took under 2.4 s.

**Web callers, newest first.** With 6,000 phones on four cores, the start took 16.5 s and 8.8 dials a phone, against 17.1 s and 9.6. That is one run each, and within the noise.
A storm of phones on full processors took 4.7 s with it and 6.6 s some changes earlier, but its cold start rose from 29 to 37 s. In 0.7.0 those were 18 and 114 s.

## With peers that tell slow from dead

The scheduler cannot hold back what arrives. Packet captures of the late runs showed the inbound link full of pings, dials and their repeats, with a twentieth of the packets left for the bridge's own writes.
[Slow is not dead](slow-is-not-dead.md) removes most of those.

These are three new seeds each, on an idle machine, with the release's other changes too. "Phones" are four peers in five, across regions, with a last mile of up to 200 ms and 9,000 packets.
No send was refused, except four in one storm on full processors.

| case | the slowest | cold start |
| --- | --- | --- |
| Storm | 4.2, 3.1, 3.0 | 4.5 to 5.7 |
| Failover | 4.2, 3.3, 3.1 | 4.3 to 5.6 |
| Failover, regions | 3.7, 3.4, 3.9 | 4.6 to 6.0 |
| Storm, processor, regions | 4.0, 3.0, 2.9 | 9.5 to 11.8 |
| Failover, processor, regions | 2.1, 2.2, 1.8 | 9.1 to 9.8 |
| Freeze, processor, regions | **5.7**, 2.9, 3.5 | 9.1 to 10.8 |
| Storm, phones | **5.3**, 4.7, 3.9 | 13.1 to 18.5 |
| Failover, phones | 2.4, 2.5, 2.3 | 10.2 to 15.6 |
| Weak host | **5.3, 5.6, 5.5** | 4.3 to 4.5 |
| Weak host, processor | **5.2**, 4.1, 4.3 | 4.8 to 5.8 |

The rest are single runs. The freeze on 0.45 of a core took 4.3 s.

- **Writes to other bridges** and their acknowledgments were 700 of a bridge's 2,900 packets a second. Spaced by 40 ms while it is full, they were under 300 as a crowd returned, where they had been up to 1,070.
- **A reset answers a peer that has closed.** When 600 left at once, the bridge had repeated its FINs 650 times in the next second. Together with the spacing, this took the storm from 11.8 s to 6.7.
- **Calm** did not change: with phones and no limit, the scheduler alone had a median of 287 ms and a p99 of 754, against 295 and 737. Bridges used 0.30 of a core, against 0.28.
- **The pages' pace and its exception for chasers are gone.** When 600 of 3,000 peers returned after ten minutes, those who stayed waited 2.2 s (2.0 before), and all had caught up in 5.3 s (12.8). Thirty times the town square's posts took 0.5 s, as before.
- **Spacing a slow link's pushes** gains little alone: the weak host went from 22.5 s to 20.0, with half as many late deliveries.

## Wrong guesses

- **A quicker start is only a gain.** It put all peers' pings in step, at 800 a second for 2 s in every 9, and that wave met the rig's fault. Spreading them, with heartbeats first in line, took the storm from 9.1 s to 2.7.
- **Echoes should wait behind everything.** Peers then dialled the third seat, 3,400 times in a failover.
- **So echoes should never wait.** After a choke they filled the window, no heartbeat left for 8 s, and 4,166 peers moved to standbys that were no better. They now share the head of the line, and half of what is acknowledged is owed to the line.
- **A write that is never acknowledged frees its place.** In a choke the window then refilled every 1.5 s, until TCP was repeating 2,400 packets a second.
- **A link's shortest round trip is its distance.** A link that was made behind a queue reports that queue, and the window grew to match.
- **A late hint does no harm.** Hints made during a choke arrived 5 s after it, and began a second wave. A bridge that is a second behind now makes none, which took one seed from 23.2 s to 15.5.
- **Dead peers use no room.** That held only while live ones were written to often. [A quiet bridge could stall for good](bugs/quiet-bridge-stalls-behind-vanished-callers.md).
- **A reset suits every close.** A browser sends its close frame and waits for the FIN. Chromium called 40 of 40 closes unclean, and nginx logged an error for each of 20. Only a peer that has closed TCP now gets the reset, and both counts are 0.
- **A pooled outbox may keep its buffer.** Each round uses every outbox again, so the collector freed none, and each kept the largest page that it had held: 64 MiB for 400 links in a test. An outbox now borrows whatever it needs beyond 1 KiB.

## Misses

- **A choke of packets** is within 5 s again 7 s after it ends, but steady only after 13 s, on two seeds. Some 1,100 sends are refused, and 9 and 28 ended unknown. All peers dial the third seat, twice, which fills the inbound link for 4 s more. A choke of the processor was steady after 4 s.
- **A freeze across regions with 2,900 packets** took 34.5 s, before the last changes to the peers and the order. Those bridges are full even in calm, and the one that has just restarted has no standbys, so half the shard needs a handshake.
- **A phone with posts to send** waits at the door like any other, since a browser can name no lane.
- **The cold start with phones** across regions is no better than the 11.8 and 12.8 s of 0.7.0, and in the runs above it was mostly worse. Those ran five rigs side by side. Alone it took 9.0 s.
- **A bridge with only a few hundred packets a second** never fills the least window, and takes its own queue for its peers' delay. In the simulator's `full-bridge-killed` a queue of 0.6 s went unseen, and only the spacing of slow links acted.
- **A link that is short of bytes** was tried with the link layer alone, for 16 s, with 100 peers that got pushes and readers that took pages of 128 KiB without end. At 100 Mbit/s with 200 readers, the slowest push took 0.9 and 1.1 s, and pages had 90% of the link. At 20 Mbit/s it took 2.2 and 2.3 s with 20 readers. With 200 it took 5.1 and 5.8 s, and whole pages had only 40% of the link. Smaller pages for such a host were not tried.
- On real machines a crowd of phones collapsed it. [That entry](patient-phones.md) has the causes and the changes.

## The choke, second by second

A build that counted every frame showed where the time goes after a choke of seconds 10 to 14.

- Until second 18 the inbound link is still full. Each peer has pinged both its bridges and dialled the third seat, and TCP repeats all three every second. The links between bridges lose a third of their packets, so no shard has a leader.
  A peer cannot leave those out: to it, a choke looks like two frozen bridges or a cut, which it must get past in time.
- The bridges then need about five seconds to answer all that, and to send what is owed. About 1,100 sends are refused, most of them as too old.
- A bridge that is so far behind has lost its links to the other seats, and so told no standby to stay. It now does, for as long as it is behind.
  In one run each, that took the needless moves from 713 to 413, the unknown sends from 8 to none, and the slowest delivery from 16.5 s to 14.0. Two runs of 0.8.0 took 13.8 and 14.5 s, so the time is within the noise.

Posts are within 5 s again 5 s after the choke's end, and steady after 12 s. The target is 10.
