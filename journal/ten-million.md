# What grows faster than the peers

Nothing had run with more than about a dozen bridges since 0.3.0, and a run of the whole million could be afforded once at most. In that release a bridge's writes to other bridges had doubled from the eighth to the whole.
So I read all the code that goes from each bridge to every bridge or shard, and measured what I could on one machine.

Every size has 5,208 peers and two seats for each bridge. A cost that is the same for each bridge at every size therefore grows only with the peers. Any cost that rises in the tables below grows faster.

## Measured on one machine

The bridges were real processes on loopback, in three zones. Each column is one run. "Loaded" is the lab's `bridges-only`: all the posts of a network of that size, with eight peers a bridge that follow what its real peers would.
The first two sizes ran on five cores and the larger ones on 32, except 96 idle bridges, which filled five. So compare the processor times loosely.

| for each bridge | 6 bridges | 24 | 96 | 192 |
| --- | --- | --- | --- | --- |
| Peers that they stand for | 31,250 | 125,000 | 500,000 | 1,000,000 |
| Idle: writes to other bridges a second | 130 | 159 | 299 | 385 |
| Idle: cores | 0.037 | 0.031 | 0.048 | 0.072 |
| Idle: KB read a second | 15 | 19 | 77 | 70 |
| Idle: peak memory, MB | 58 | 61 | 78 | 91 |
| Idle: goroutines; open files | 81; 46 | 121; 87 | 270; 242 | 448; 421 |
| Loaded: writes to other bridges a second | 416 | 462 | 601 | |
| Loaded: cores | 0.12 | 0.14 | 0.19 | |
| Loaded: MB read a second | 0.31 | 0.47 | 0.95 | |
| Loaded: peak memory, MB | 91 | 104 | 204 | |
| Loaded: goroutines | 95 | 149 | 344 | 687 |
| Seconds until all shards are founded | 0.4 | 1.6 | 4.1 | 17 |

The idle figures for 192 bridges, apart from writes and cores, include a zone's death, as do the loaded bytes and memory from 24 on. With all the million's posts, 192 bridges filled the 32 cores, and that run left no report.

**The start** is bound by handshakes, since every bridge dials every other. On five cores, 96 bridges took 37 to 52 s, and 192 had founded almost nothing after 40 s: each link timed out after 3 s and was dialled again.
That is at a hundredth of the processor time that they really have, so I left it. I guessed that the cause was each starting bridge asking all others for their bans ten times a second. Asking seven times less often gave 40 and 50 s, so I did not keep that.

**A death.** Among 192 idle bridges, one was killed and restarted, and then a zone of 64. The network came back by itself. Among 24 loaded ones, the slowest delivery took 1.2 s with the same faults (and the wait for the tick, described below, forced on), and 1.9 to 2.1 s with a frozen zone.

Among 96 with half the posts, it took 1.4 s, and nothing was refused. The zone's return cost 4,700 handshakes in one second, or 49 for each bridge.

**One join did not end.** Among 192 bridges, one of 1,536 peers had not subscribed to its 1,190 channels after 50 s, in one of two runs. I have not found the cause. With 128 shards on six bridges, 7,680 joins of three channels each all ended, before the cores were overloaded.
The lab now says how far such a peer has got.

**A false alarm.** In the loaded run of 96, posts from second 10 on all arrived at second 42. My command had left the 768 peers only eight threads. One starved process of peers gave the same shape on 24 bridges, with no fault and before any of the changes below.
The bridges' costs in that column therefore include some reads of peers that had fallen behind.

## Measured on real machines

This is `million`'s calm, in one room. [The whole was not run again](climb.md), so its column is of 0.3.0. The thirty-second's calm lasts only 20 s, in which its meshes are still forming.

| | a thirty-second, two runs | an eighth | the whole, in 0.3.0 |
| --- | --- | --- | --- |
| A bridge's writes to other bridges a second | 452, 470 | 544 | 1,122 |
| Its cores | 0.57 | 0.45 | 0.43 |
| Its peak memory in the whole run, MB | 620, 623 | 712 | |
| A peer's writes a second | 3.6, 3.7 | 3.4 | 3.2 |
| The cold start, s | 10.3, 11.9 | 15.4 | 27.7 |

So the traffic between bridges, their memory and the cold start grow faster than the peers. A bridge's work for its own peers, and a peer's own work, do not.

## Counted from the traces and the map

| | 6 bridges | 24 | 96 | 192 | 1,920 |
| --- | --- | --- | --- | --- | --- |
| Posts a second in the network | 202 | 461 | 1,532 | 3,001 | *30,000* |
| Posts a second that reach one bridge | 188 | 361 | 784 | 1,166 | *2,000 to 4,000* |
| Of those, in channels under 100; from 100 to 300 | 44; 17 | 119; 69 | 180; 201 | 197; 268 | *220; 370* |
| Channels that one bridge follows | 1,111 | 2,866 | 5,322 | 6,603 | *10,000* |
| Channels that its phones watch in `commonhall` | 1,282 | 5,018 | 20,005 | 40,000 | *175,000* |
| The map, KB of text; KB in a peer's memory | 4; 7 | 10; 21 | | 70; 157 | 685; 1,458 |
| Parsing the map, ms | 0.2 | 0.4 | | 2.1 | 19 |

Figures in italics are arithmetic, for ten times the channels at today's sizes and rates. The higher count of posts allows for larger channels too.

## What I changed

The first three rows are from `BenchmarkTheMillion` in `internal/bridge/feed`, which runs the real feed cores of 192 bridges on virtual time. It had assumed ten members of a channel on each bridge, where the trace has under two, so it had hidden the largest cost.

| | feed writes a bridge-second | p99 wait in a channel under 100; from 100 to 1,000 |
| --- | --- | --- |
| Before | 760 | 1; 200 ms |
| Feeds come from the bridge's own zone | 751 | 1; 195 ms |
| Also, among many bridges, channels of 135 or more wait for the tick | **453** | 1; 427 ms |
| The same from 120 members, which I did not keep | 429 | 74; 428 ms |

**Channels of hundreds wait for the tick** at a seat that feeds 24 bridges or more. Each of their posts had cost a write to nearly as many bridges as it has members, and longer lists were written twice a tick. Now both ride with the heartbeat that goes out anyway.
The price is in the table, and is within the target of 550 ms for such channels. A seat knows only a third of an audience, so a threshold of 120 caught too many clubs. An eighth is too small for the rule to apply.

**Feeds come from the bridge's own zone.** I expected 15% fewer writes, and got 1%. Its worth is elsewhere: a zone's loss had moved a third of every other bridge's feeds, which in the million means asking again for 2,200 channels and 13,000 watches in mid-failover. Reads also stay in their region.
On 24 bridges without distance or watchers it made no difference to a frozen zone: 2.1 and 2.0 s before, and 2.1 and 1.9 s after.

**A shard that heals no longer costs every peer a write.** Each change of any shard's holders had every bridge go over all its peers' channels under its lock, and line them all up for an empty piece of the map. I found that by reading, and did not time it.

**A returning crowd no longer presses the network.** Its queued posts count towards the gauge that detects [a surge](surges.md). Replayed through the real limits, they came to 0.57 of a tolerated 0.6, and some bridges passed that in four of seven runs of a thirty-second on real machines.
That mattered little there, but the million has 32 times the channels, and each has less room. With pressure forced on for 1.2 s of the storm, the replay refused these posts:

| pressure | a thirty-second | an eighth | the whole |
| --- | --- | --- | --- |
| 0.1 | 0 | 1 | 16 |
| 0.3 | 0 | 2 | 28 |
| 1 | 0 | 27 | 137 |

The gauge now tolerates 0.8. A real flood gets further for it: in the model's first second a peer got 72 deliveries in place of 64 at ten times the posts, and 146 in place of 99 at thirty times. At 0.9 another case rose from 138 to 203, against 148 at 0.8.
One real bridge of six was still pressed in the next run of `commonhall`. A bridge whose feeds are late could count one burst three times, which is the likely cause, though no record shows it.
So a word now counts for one tick, and any further time goes by the lesser of the last two words. A late bridge then needs two high words to see a flood. Only a unit test shows the gain.

## The lab at 560 machines

Each minute of the whole costs 34 core-hours, so the lab's own time counts.

| | before | after |
| --- | --- | --- |
| Making `commonhall`'s trace on a host | 57 s, 5.7 GB of memory, a file of 1.1 GB | Only its own share: 9 to 16 s, 0.9 GB, 159 MB |
| Making `million`'s | 12 s | 7 s |
| Loading `commonhall`'s | Not measured | 9 s and 0.7 GB, of which 0.1 stay |
| A host's record of `commonhall`, made up from the trace | 666 KB, with its reads already in columns | 383 KB |
| The report on 368 such records | Not measured | 29 s and 5.6 GB on five cores |
| Asking for the heads of some 38,000 watched channels at the end | At least 15 s, by one user's budget | 4.6 s, as five users |

Four machines of a collapsed run had left no record, because they were stopped while they waited for the final audit. A stopped machine now writes what it has.

## What ten million would need

That is 1,280 shards on 1,920 bridges. All of this section is arithmetic, and the limits come in the order in which they would be met.

1. **Every bridge hears from every shard in every tick.** Idle writes rise by about 1.4 a second for each bridge in the network, to 2,800, and as many are read. A bridge writes to its own peers about 8,000 times a second, and those writes come in bursts, which are cheaper.
   A few bridges of each zone would have to gather the feeds' heartbeats and held messages, and pass them on in one write a tick. That adds a hop, and a bridge would have to check a word that it got at second hand.
2. **Reads share a fixed pace only up to 133 shards.** A bridge asks each home at most once a tick, which is 320 requests a second now and would be 3,200 in a storm. The same gathering bridges could carry them.
3. **Every peer holds the whole map.** Ten million first starts would fetch 6.9 TB, or 3.6 GB from each bridge, and a phone would keep 1.5 MB. A peer needs only its own shard's bridges and its homes' epochs, so the map would have to be signed as a tree, and sent in parts.
4. **Watching.** A bridge would watch 175,000 channels and get about 10,000 changed heads a second, of which each goes to one or two phones. That is near its ceiling of one watch for each line of a sidebar, so it stops growing there.
5. **Every bridge has a link to every other, and sends it its health every 5 s.** That makes up to 7,700 links beside those of peers, in 20,000 files, and 380 of the idle writes. A zone's loss sets off some two million reports. Health and bans would have to travel through the gathering bridges too.
6. **The map is searched by name in a list,** for each frame from another bridge and several times in each second of planning for healing. That needs an index.

Saving, Raft, meshes and a bridge's work for its own peers do not grow with the network. A club's post costs a write to each of its members' bridges, and that is already within a tenth of its ceiling at a million.
