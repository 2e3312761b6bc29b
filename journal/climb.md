# Climbing to the million

These runs measured [the unreleased work](unreleased-work.md), which main does not have. Its commits that are named below are gone, and its last tree is f05bfba8.

[The last runs of a thirty-second](thirty-second.md) missed the 5 s with both loads. A load goes up a size only when it holds at the size below. Each question here was written down before its machines were started.

## Where do the late seconds go?

The rig has misled us three times, and the earlier records do not say at which stage a delivery lost its time. The lab now traces its slowest deliveries, and each bridge's queues are read once a second.

**On real hosts, which stage makes a delivery late in a storm, in a freeze and in calm?** This needs a thirty-second across regions, which is the smallest network whose hosts have the million's load.

At cfa8f7f2, `million` took 7.2 s in its freeze and 8.0 s in its storm, with 1,928 deliveries late. The freeze now hits a full bridge. The earlier runs that were fast had frozen the restarted one, which had almost no peers.
`commonhall` took 8.8 s with a zone frozen, and its two crowds caught up in 21 and 42 s. One host of peers was 91% busy in calm. The traces named these causes:

- A bridge let in 60 failovers a second while 394 waited, since its pace had decayed to the floor.
- Bridges reported their own deliberate wait for merging as a delay, and that forbade starved peers to rest.
- A bridge threw away 1,100 abandoned dials a second, for 200 phones that it let in.

## Do the mends hold on real hosts?

**Do a crowd that spreads itself behind its senders, the senders' port, the new pace and rarer writes to phones bring the two loads within 5 s? Do kept dials help phones?**
Two thirty-seconds run side by side, one for each load, so that each load's builds are compared on the same hosts.

Each row is one run, and times are the slowest, in seconds. Nothing was lost or refused.

| `million` | killed | frozen | a fifth return; those who stayed | caught up | late |
| --- | --- | --- | --- | --- | --- |
| The spread crowd (d8dd9533) | 2.1 | 3.9 | 5.9; 3.7 | 14.0 | 33 |
| The new pace and invited standbys too | 2.7 | 3.4 | 5.7; 4.6 | 12.1 | 212 |
| The same on another trace, after a warm-up of 60 s | 1.7 | 4.3 | 5.5; 4.0 | 11.4 | 12 |

| `commonhall` | zone frozen | a fifth return; caught up | four in five; caught up | late | excused only by the mended check |
| --- | --- | --- | --- | --- | --- |
| All of those mends | 4.6 | 5.5; 10.8 | 3.9; 17.8 | 2,156 | 128,613 |
| Kept dials too | 3.6 | 5.9; 9.0 | 3.8; 14.6 | 1,918 | 44,298 |

Much of the fall from the earlier 11 to 18 s is no gain of the product. The lab had counted a phone as connected when the trace dropped it again while it still waited to get in. Returns that are cut short has that argument.
The last column is what the lab would still have called late.

## Does the first rung hold?

Only the fifth's return was still late. **Does it hold for both loads, once idle phones also stand back for the senders?** The machines are the same in number.
`million` is defined in one room, so it is played there too.

| `million` at 1e531424 | killed | frozen | a fifth return; those who stayed | caught up | late |
| --- | --- | --- | --- | --- | --- |
| Across regions, two traces | 1.9, 2.1 | **5.06,** 3.2 | 3.4, 3.9; 3.1, 3.3 | 9.5, 9.7 | **1,** 0 |
| In one room, two more | 1.4, 1.9 | 2.9, 3.0 | 4.9, 3.7; 3.6, 3.3 | 8.5, 9.8 | 0, 0 |

| `commonhall`, on one trace | zone frozen | a fifth return; caught up | four in five; caught up | late | excused only by the mended check |
| --- | --- | --- | --- | --- | --- |
| 1e531424 | **10.1** | 3.3; 11.7 | 3.1; 17.7 | 9,989 | 118,561 |
| The earlier build, as a control | **6.2** | 4.4; 9.6 | 4.9; 15.5 | 913 | 47,030 |

The returns now hold. The frozen zone does not, and on these hosts it did not before either. So `million` goes up a size, and `commonhall` stays here.

## Does `million` hold at an eighth?

At a thirty-second, each bridge has seats of half the shards, so most messages need no feed from another bridge. And twelve hosts of peers may happen to have no weak one among them.

**Does `million` hold with 125,000 peers, 16 shards and 70 machines? Does it keep every promise when a zone's bridges are really cut off, and then really lose power?** One machine can neither hold those peers nor drop unsynced writes on 8 hosts at once.

No. Both runs were of 44852497, in one room, and neither lost or refused anything.

| run | cold start | calm | faults | late |
| --- | --- | --- | --- | --- |
| `million` | 15.4 | 2.5 | 2.1 killed; 2.1 frozen; **7.5** when a fifth return, and 5.05 for those who stayed; caught up in 10.1 | 7,845 of 114 million |
| A zone's outages | 13.5 | 1.5 | **7.5** cut off; 3.2 without power; 4.1 after the restart | 242 of 140 million |

I set the real faults off 8 s after the trace's times. Only bridges were hit, so that excused nobody.

Both misses come from the busiest hosts of peers, which were 98 to 100% full for some seconds. In the storm, their returners took up to 4.7 s to connect and save a queued post, which was then late for every reader.
In the cut, all late deliveries were to two such hosts.

**So the whole was not run.** It has eight times as many hosts, of which some would be weaker still, and it would have cost about 400 core-hours to show the same miss.

## Does a frozen zone hold now?

In the frozen zone, the survivors wrote no page and no welcome for 3 to 5 s, though they had idle time. The counters point at the line in which joins wait for the bridge's lock, but one machine did not reproduce the stall.

**Does the mend of that line bring `commonhall` within 5 s, on the trace that failed and on new ones? Does it stay there with read markers and typing? And does `million` now hold on two-core bridges?** Three thirty-seconds run side by side.

| at 6fefc277 | frozen | a fifth return; caught up | four in five; caught up | late | excused only by the mended check |
| --- | --- | --- | --- | --- | --- |
| `commonhall`, the trace that took 10.1 s, on other hosts | **6.5** | 4.9; 11.9 | **5.1;** 22.7 | 360 | 206,900 |
| `commonhall`, a new trace | **6.1** | 3.7; 9.8 | 3.3; 15.4 | 165 | 99,294 |
| `million` on two-core bridges, 82% busy in calm | **10.1** | 4.3; 13.6 | | 6,631, and 27 refusals | |

The first two figures are of watched heads. Their messages took 6.05 and 5.6 s, and under 4 s for phones that never dropped. The late ones had just reconnected, and had no standby yet.
I left out the run with markers, since its control had not held.

## The release

Phones with no standby are now hurried after a seat is lost, and a returning sender dials sooner. **Does the release hold `commonhall` at a thirty-second, on three sets of hosts? What do markers and typing add?**

The brief's stand-in has native peers in one room, like `million`, which holds at a thirty-second. **Does it hold with 50,000 processes?** One machine has room for only 32,768 processes and threads.

Performance has those runs, all of 870b0830. The stand-in held the 5 s, but 39 sends of the peers that had been cut off were refused at first. I did not trace those.

`commonhall`'s frozen zone took 6.1 to 6.3 s, so the hurrying gained nothing and was removed. With markers and typing, the bridges' hosts were 76% busy in calm, and the same freeze took 60 s. That was one run on other hosts, and is not traced.

## What to try next

- Give a reconnecting phone its standby sooner, since the phones without one were the late ones in a frozen zone.
- Shed markers and signals during a failover.
- On a starved host, close a resting peer's mesh links later. Such hosts saw thousands of resets in the storm's first seconds.
