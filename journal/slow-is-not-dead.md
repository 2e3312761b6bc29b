# Slow is not dead

## The problem

A peer judged its bridges alone. A late beat made it ping, dial and move, and each of those made other peers' beats later. In the rig's `storm`, 4,500 peers
made 11,000 urgent or third-seat dials and 7,500 moves, although no bridge had failed.

All figures are the slowest delivery on [the rig](rig.md), on six cores of a busy machine. Each is one run.

## Why the earlier prototype made it worse

That prototype queued writes in the bridge, and had peers bear 2.5 s of silence. On real machines with full processors its peers left a "silent" bridge 13,409 times, against the product's 266.
I ran it on the rig (`freeze`, 0.45 of a core, regions) with a counter for each cause of such a move. It took 18.7 s, with 3,110 moves.

- 1,700 were right: they followed a hint about the frozen bridge.
- About 1,300 left a living bridge, which had just taken over most of the shard. Its queue held beats for longer than the 1.2 s of slack that it could announce.
- Two thirds of those peers had no standby. They dialled one, and left as soon as it said Welcome, which shows nothing about its queue.
- The shard was so uneven because a bridge had been restarted 8 s before. New standbys went to the seat that had failed longest ago, and so never to the restarted one.
- One seat also sent 1,238 hints about a seat that was alive.

The two real runs may also not have met the same fault. The script freezes the leader, and on the rig that was sometimes the restarted bridge with a few dozen peers (15 and 41 moves) and sometimes a full one
(about 2,400). The product's 266 moves look like the first kind. That is an inference, since the real runs' records are gone.

## The design

The seats already exchange counts five times a second, ahead of all other traffic. They now also say whether they are congested, which seats they do not hear, and which homes they call stale.
[The architecture](../docs/architecture.md#a-peers-bridges) has the resulting rules. They are written once, in the bridge, where the ones that they replace were written three times, in the two clients and the lab's phones.

## What each step gained

Each row includes those above it. `freeze` is short of processor time, across regions, and lists only runs that froze a full bridge.

| step | `storm` | `failover` | `freeze` |
| --- | --- | --- | --- |
| 0.7.0 | 49.5 s | 32.5 s | 11.4 s |
| [Cheaper returns](cheap-returns.md) | | | 10.1 |
| The seats' judgements, and one budget for pings and dials | 45.0 | 25.9 | 9.1 |
| The bridge's scheduler, and standbys that wait for a restarted seat. The scheduler alone gave 12 and 8.7 s. | 7.4, 9.1 | 5.8 | 5.1 |
| A beat may be 800 ms late beside a standby, and a bridge whose writes wait announces all its slack at once | 3.4 | | |
| Routine pings are spread out, a lost link gets a hint too, and a suspicion must last under slack | | 8.4 | |
| Under slack only a lasting outage stirs peers up, and a peer with no standby pings before it dials. The scheduler began to answer pings at once at the same time. | | 2.8 | 2.2 |
| Four rules deleted (below) | 2.6 | 2.9 | |

**The judgements alone cure nothing on a full link.** The seats' own counts are lost in the same queue, so each seat hears nobody, and cannot tell that from being cut off.
They work only with the scheduler, which keeps the counts moving and tells the bridge that the queue is its own.

**The first second decides.** A log of every frame showed the storm's collapse beginning 1 s after the fifth had left. Beats that had been promised within 1.6 s came 0.5 to 0.8 s late, before any could announce slack.
Their peers asked their standbys, got no answer in a second, and 3,000 dialled the third seat. With the 800 ms there were no such dials.

Other runs near the end:

| case | result |
| --- | --- |
| `storm`, short of processor time, across regions | 2.5 s, and all caught up in 3.8 s |
| `freeze` with four phones in five, across regions, at 9,000 packets a second | 3.1 s |
| `failover` with four phones in five, across regions, on one core a bridge | 2.1 s |
| `storm` with four phones in five, across regions, at 9,000 packets a second | 2.8 s, where 0.7.0 took 4.6 s on another seed |
| `failover` across regions, at 3,800 packets a second | 2.3 s |
| A kill, a restart, and then a full bridge frozen, short of packets | **10.5 s.** The survivors had no room to spare for new standbys, so 2,900 peers dialled urgently. |
| 2,000 peers with no limits, four in five phones: a bridge killed; frozen; a zone frozen | 0.4; 1.3; 2.2 s |
| Four peers in five drop for a second, short of processor time, across regions | The others 1.7 s, and all caught up in 7.9 s. **Posts of the returning peers took up to 7.4 s,** since after so short an absence all of them take the senders' lane. |

## Wrong guesses

- **A standby's answer overtook the primary's beats in the prototype.** That was my reading of its code. It explains about a third of the false moves, and the bare Welcome the rest.
- **Stale homes could be told at once under slack,** as long as the bridge had no queue yet. In a failover that was a thousand extra beats in the half second in which the crowd arrived.
- **After 2 s, any other seat is worth a try.** That was the old rule. At the end of an outage that all seats shared, peers moved to the one that recovered first, and lost their reads on the way.
  Another seat must now have had the home for 0.4 s and two round trips.
- **A killed bridge needs no hint, since its links close.** On a full link, 1,400 of its 1,500 peers never got that packet.
- **Routine pings only keep a link open.** They were also all that found a primary that speaks and does not hear. Once they were spread out, 4 of 16 simulated seeds at 300 ms were late, by up to 5 s. A send that is answered through the standby now has the primary pinged.
- **Putting every urgent dial off by 2 to 6 s under slack** gave 4.7 s in `failover`. It lost, because a peer with no standby would be late whenever a strained bridge froze.

## What it costs

- A peer with a standby notices a broken path after 2.4 s, where it took 1.9 s.
- If its path breaks while both its bridges are congested, it waits until that ends, or for 10 s more.
- A peer with no standby leaves a bridge that freezes under strain after 3.9 s, where it took 3.1 to 3.5 s.
- For 10 s after a large seat's loss, most peers that lost a standby have none.

## Rules deleted, and kept

Deleted: beats twice as often for a peer with no standby; the longer wait while a crowded home answers through neither bridge; and the peer's patience with a primary that keeps turning stale, which the bridge now has.
Then, in one step: a crowd's turns for call backs, the skipped round under slack, and the two brakes on standbys that counted the door's line and the standbys themselves.

Kept: the longer wait before a hint about a large seat, and the later return of a peer with nothing to send. Their cases showed only on real machines, and could not be run again here.

Three more were tried later, together. Four crowded scenarios of the simulator, on 78 seeds in all, failed on the same two seeds with them and without.
On the rig, short of processor time, the cold start took 9.9 s against 9.7, and the storm 3.8 s against 3.4.

- Deleted: a newcomer's longer wait for a bridge after a slow map. Without it, the cold start had 75 second dials in place of 28.
- Kept: the longer wait beside a slow standby. Without it a choke moved 816 peers, against 413.
- Kept: the brake on standbys that counts arrivals. Without it a simulated failover cost 2.6 handshakes, against 2.4.

The aim of 24 rules is far off. No whole rule could go, since each of those here is the only answer to its case, and a crowd of phones needed another.

A peer that has been offline for under 5 s now takes the senders' lane only if it has a post. The case of 7.4 s above was not run again by itself.

## The third seat

A Go peer with no standby, whose primary froze together with the seat that it dialled next, waited 11 s for that dial. It now dials the third seat after a second without a word, and is served after 3 s.
A bridge that is only busy says within 0.4 s that the dial is in line, so a crowd causes no such dials.

## Single faults in the simulator

Every scenario of one fault was played on 16 seeds, at 2 and at 300 ms. Three runs fail, all at 300 ms: `epoch-forced` on seeds 13 and 16, by up to 0.5 s, and `partition` on seed 3, with a refused post.
Version 0.7.0 fails the same three, the last by lateness, and `epoch-forced` on seed 10 too.
