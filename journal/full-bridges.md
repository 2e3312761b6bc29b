# Full bridges under `commonhall`

## The problem

On real hosts with two cores a bridge, a sixty-fourth of `commonhall` collapsed when a zone froze, and took 233 s to deliver. With three cores it held, but four in five needed 12.7 s to return.
The task was to find what feeds itself at the bridge. The phones' repeated dials are another loop, which this entry leaves out.

A throwaway build logged each bridge's second: its scheduler's delays, its writes and reads by kind, its door, and the kernel's segments. Its peers logged every ping, dial and move by the line that caused it.
It ran on real hosts with 15,625 peers, and on [the rig](rig.md) with 3,000. The rig's machine was busy, so only its counts are good. Unless a table says otherwise, each figure is one run.

## The loops

1. **Peers were called from one full bridge to another.** [The seats](seats-judge-seats.md) found a bridge slow that was only full, and the other two called all its 7,600 peers within seconds.
   One of them then had 11,007, and a task there waited 2.5 s for a processor. Its phones took that for silence, and dialled urgent standbys. Such calls made about 12,000 of that run's moves, which was most of them.
2. **The frozen seat did not come back.** It needed a snapshot after 20 s. By the code, that is because overwritten read markers are deleted text, and each purge drops the log, whoever lacks it.
   A transfer's window halves while a queue stands, whoever's that is, down to one piece. Each channel is a piece, and each user's markers are a channel. So it sent one marker for each round trip, and took 132 and 217 s.
3. **A Go phone's pings grew with the queue.** It asks for rare heartbeats by its round trip, and asked again whenever that changed by 10 ms. Each such ping timed the round trip anew.
   On the rig 2,400 phones made 170 to 245 of those a second under strain, where 100 are routine. Each slow read pinged too. The TypeScript client did neither, so this part was the lab's and the mobile library's.
4. **Merging began late, and saved little.** It waited for a late processor or for callers at the door. So in a freeze on the rig a host stayed 100% busy, with 1.6 writes a second for each peer.
   While it did merge, a push waited 0.8 s at most, and a heartbeat with watched heads went by itself.

## What each change gained

| change | without | with |
| --- | --- | --- |
| A bridge calls no slow seat's peers while its writes are a second late, or while it has a queue and over half of the shard | 4,691 phones moved that way in the 15 s after the thaw, and the fullest bridge had 11,007 peers | Under 45 did, and the fullest had about 7,800. |
| A transfer keeps 64 KB under way | 132 and 217 s | 12 and 84 s. The second was from a bridge whose tasks waited up to a second. |
| A Go phone asks for rare heartbeats by its link's least round trip, and its reads wait out the slack | 7 pings in a test's 96 s behind a queue | 4, as in calm. On real hosts nearly all pings were routine either way, so the gain there is small. |

Those real runs had other changes too, so only these counts are each change's own, and not the runs' times.

**One write a heartbeat** was timed by itself, on an idle machine with 32 cores, in turn with its parent. That is 55 s of `commonhall` with 11,000 peers, and `--short-of processor --regions --bridge-cores 1.4 --packet-cost 35us`.
Those bridges are 98% full. The machine lost time to its neighbours in the parent's first run.

| seeds 1 to 3 | without | with |
| --- | --- | --- |
| Late, of 4.2 million | 25,923; 1,260; 705 | 707; 802; 943 |
| Refused | 270; 528; 0 | 39; 294; 0 |
| A bridge's writes that begin with a push, a second | 1,493; 1,898; 2,051 | 1,314; 1,318; 1,410 |
| The freeze's slowest delivery, s | 31.6; 6.1; 5.9 | 5.6; 6.0; 6.1 |
| A fifth is back, s | 14.0; 9.7; 6.9 | 15.4; 6.3; 6.4 |
| Four in five are back, s | 24.4; 23.4; 22.0 | 24.0; 19.0; 20.8 |
| The slowest of those who stayed, s | 7.7; 5.2; 4.4 | 5.9; 4.6; 4.8 |
| The median delivery, s | 1.6; 1.3; 1.1 | 1.5; 1.4; 1.3 |

So it saves three pushes' writes in ten, and crowds are in up to a fifth sooner. It costs the median up to 0.2 s on such hosts. **It does not bring them within the 5 s.**

On real three-core hosts, in three pairs of runs in turn, the zone's freeze took 140, 77 and 18 s without it, and 5.2, 5.4 and 4.7 s with it. Hosts with 45 to 59% stolen decided most of those runs, so that is weak evidence.

It needs no announcement, since heartbeats are as far apart as before, and so a frozen bridge is noticed as soon. It begins only once a queue has stood for 1.6 s.
The burst of a failover is shorter on a host with room, and the posts that the fault has caught have no time to wait.

## What lost

- **A pace that stretches to 2.4 s** while the queue lasts ([the patch](full-bridges-stretch.patch)). On two-core hosts it cut the pushes' and heartbeats' writes by a third more, and they stayed as full.
  It also used up the margin before a phone doubts its bridge: the freeze's 20 s had 11,000 pings for silence, against 2,100 at 1.6 s. Those who stayed had a p99 of 6.3 s, against 5.2.
- **The same pace in the link's scheduler,** by the slack that the last heartbeat had named. On three-core hosts it had 191 late deliveries against 725, on other hosts. But each tick still locked and planned every link,
  a new phone had no pace until its first heartbeat, and the slack is made at any large seat's loss, whether the host is full or not.
- **A door that bears 160 ms of delay for a processor,** and not 40, while callers wait. The pace of handshakes does sink to its floor on a full host, so this looked like the cause. But there was no idle time for it to use.
  On the busy machine's rig four in five were back after 12.5 s against 13.4, and 4,973 deliveries were late against 803. On real two-core hosts 3.3 million were late, against 0.8 million on others.
- **Keeping the log for a seat that is away** was not built. It would spend from the five minutes in which deleted text must go, and a snapshot sends no more than the log would.

## What stands in the way

- **Bytes fill these hosts, and not only writes.** I had expected the cost to be for each write. A two-core host with 7,700 peers sent about 60,000 segments a second through its tunnel, whether it made 6,200 writes or 4,200.
  Once the posts had ended, 4,200 writes made 23,000. A peer gets about 7 KB a second, which no pace changes. Those hosts were over 90% busy with 14% stolen, of which the bridge itself had 0.8 cores.
  So they cannot carry a frozen zone at this load. With these changes and phones that keep their dials, those who stayed waited up to 22 s, and crowds took 38 and 57 s.
- **A crowd takes what the processors need.** On three cores a bridge let in 200 to 600 callers a second, with 1.0 to 2.3 cores for itself and about one for the tunnel. Its 4,170 callers need 10 s at that rate.
- **A returning sender's post is late first.** It waits 3 to 4 s at the door, and its age counts only from its attempt, so no bridge knows to hurry it.
- **The door cannot tell a phone without a bridge from one that wants a standby.** On the two-core hosts 2,000 callers waited for half a minute after the thaw, and most of those that were let in were standbys.
- **A write to state whose answers take over 1.5 s always has an attempt open,** so a refusal does not end it. That made up to 1,700 sends a second in the collapse, and about 300 without it.
