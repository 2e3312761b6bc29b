# What a calm network costs

## The problem

On real machines, the peers' hosts were 70% busy with no fault at all, which leaves a storm little room. The targets are 0.2 cores for a bridge whose peers relay,
and for a peer 1.5 times the processor time of a bare relay, with 2.5 writes a second. **All three are still missed.** A peer's time has fallen by a fifth to a quarter, and a bridge's has hardly moved.

"Real machines" below are 31,250 peers on twelve four-core hosts, and six bridges on three-core hosts, in three regions that are 70 ms apart with 0.3% loss. Each such figure is from one run.
The other runs had four cores of a busy machine, where processor time varies by a tenth.

## The floor, and where the rest goes

A bare relay decrypts, hashes, checks and forwards two writes a second. It takes 95 to 99 µs when 500 share a process, and 169 to 186 µs as its own process.
A peer in `seat` has 3.1 writes: 1.85 are relayed, 0.53 are a bridge's pushes, 0.52 are beats, and 0.2 are pings and their answers. So the count of writes alone puts it at about 1.5 times the relay.
On a real host each write and its acknowledgment cost about 170 µs outside the process, which is as much again as the peer itself uses.

A bridge's floor is 0.12 cores, by arithmetic. With its meshes formed, a real one makes 4,360 writes a second to 5,200 peers, of which 2,970 are beats, and takes 0.49 cores.
By its profile, about a quarter of that is saving, and about a quarter is beats. Reading pings and answering them takes 12%, feeds and their pushes 10%, waking threads 9%, and collection 5%.
No function of our own takes 2%. So a bridge pays for packets, and most of its packets are what finds a fault in time.

## Each change by itself

| change | measured | verdict |
| --- | --- | --- |
| [Tags in place of signature checks](seal-tags.md) | A packed peer takes 18% less, in each of three runs. Making them is 2.6% of a real bridge's time. | Taken |
| A new timer for each deadline. Go wakes a process at a timer's old time even after it was put off, and a peer puts its watchdog off with every beat. | A peer as its own process: 314, 346 and 391 µs, against 407, 388 and 408. | Taken. A prototype gained 16% with a kernel timer, which needs code for each system. |
| [Busy channels get their edges first](#which-edges-come-first) | Peers carry 81% in place of 52% while a simulated mesh forms. | Taken |
| A ping is served on one goroutine, whose stack grows once | Pings fell from 22% to 18% of an idle bridge's profile. Its total was 0.122 cores against 0.111, in one run each, so no gain shows there. | Taken, since it is small |
| Frames are surveyed by a table, and not by reflection | Decoding a run takes 333 to 399 ns, against 431 to 615. The survey was 3% of a real peer's time. | Taken |
| Beats leave in bursts 100 ms apart, in place of 25 | Real bridges' hosts were 43% busy in place of 48%, and all six fell. But in `full-bridge-killed` 6 of 140 seeds were late, against 2, and two of the six are regression tests. | Lost, since the 5 s come first. It is [a patch](calm-bursts.patch), and worth another try once a full bridge survives that scenario. |
| Beats every 2.56 s | A bridge beats 45% less. Over 70 ms, frozen relays cost 2.7 to 3.1 s in place of 2.0 to 2.1, and a broken path 3.5 to 3.8 in place of 2.8 (simulated, four seeds). | Lost |
| A beat rides on a push once it is an eighth due, in place of half | 4% fewer beats, and no change in a peer's writes. | Lost |
| A tick of 500 ms | 2.81 writes in place of 3.08, and 184 µs in place of 219, in one run. Large channels' p99 rises from 0.43 to 0.54 s. Three simulated faults cost no more. | Left to the operator, as `--tick-ms 500`. Real machines have no room in that p99. |

I did not build two more ideas. Quiet beats, as [phones](quiet-phones.md) have them, saved a prototype 17% of a bridge's writes. But a peer whose hint is lost then needs 4 s to notice a frozen bridge, and a real freeze with that prototype took 5.8 s.
Pinging half as often would save 0.1 writes, by arithmetic. But a silent member would hold its place twice as long, and a dead standby would go unnoticed for twice as long.

## Which edges come first

In the million's script on real machines, peers carried only 74% of the deliveries. The first suspect was peers that [rest](weak-hosts.md) on hosts that are merely busy.
That was wrong. A new counter shows 26 rests among 31,250 peers in 40 calm seconds, and 283 in the whole script.

The meshes were still forming. A bridge has a few dozen offers under way, and across regions each holds its place for the full 250 ms, so it builds about 180 edges a second, of some 20,000.
Places went by a circle's size and by the pushes so far, and both soon reached the limit for almost any channel. But channels of under 300 members have 48% of the edges and 2.4% of the deliveries.

Places now go by a channel's measured rate, and by its size only until its first message. I simulated 15,600 peers over 70 ms, with the pace held to that of the real run:

| carried by peers | at the first post | after 24 s | after 48 s | in all | dials a peer-second |
| --- | --- | --- | --- | --- | --- |
| Before | 38% | 49% | 63% | 52% | 0.029 |
| By rate | 66% | 87% | 94% | 81% | 0.026 |

On real machines the script's share rose from 74% to 85%, on other hosts and beside other changes.

I had expected the bridges' writes to fall as much, and they did not. They fell by 9% in the simulator, and not at all in the real run's first 19 s. A round is one write for all of a peer's channels, so only its last edge saves that write.
I also meant to raise the pace across regions, and did not. Edges already cost the peers' hosts about 8 points of their load, and those hosts are the fuller side in a storm.

## All together

| | 0.8.0 | now |
| --- | --- | --- |
| `seat`, packed: a peer's µs a second, on three seeds in turn | 237, 303, 233 | 195, 189, 181, which is **1.9 to 2.0** times the relay |
| `seat` with 800 peers, each its own process | 493, 480, 448 | 355, 353, 326, which is **1.8 to 2.1** times |
| Its writes a second | 2.9 to 3.1 | **3.0 to 3.1** |
| Real machines, after 60 s of warm-up: a peer's µs; its host | 528; 70% | 432; 64% |
| A bridge's cores; its host | 0.52; 49% | **0.49**; 48% |
| Carried by peers | 94% | 96% |
| The p99 under 100 members; from 1,000; the slowest of all | 606; 967; 2,368 ms | 319; 786; **2,319** ms |

The real runs are of efaae638. Across regions each target for a wait is 0.5 s longer, so only the slowest misses. I suspect packets that are lost twice, and did not trace it.

[The scheduler](scheduler.md) has not lengthened the waits on bridges that have room. With 2,400 peers on the rig, 0.6.0 had medians of 26 and 36 ms on two seeds, and this build 26 and 28, with the same p99.
With no relays the medians were 23 and 25 ms, but the clubs' p99 was 49 against **172** ms, in one run. The likely cause is the [budget for writes outside rounds](phone-costs.md), where a club is taken for a larger channel.

## What is left

- Fewer writes need either a longer wait or a slower answer to faults. The one exception is relays that get all their large channels from the bridge, so that their children's rounds merge. A prototype saved 16% of the writes that way, but peers then carried only 86%.
- A bridge cannot reach 0.2 cores while it beats every peer each 1.6 s over TCP. Beats as datagrams would need no acknowledgments, and nobody has tried them.
- Peers that have failed over check signatures again. Over the million's script that made 0.32 checks a peer-second, against 0.02 in calm and 1.36 before.
- The rig's `weak-host`, with 2,000 peers, took 9.0 and 11.3 s before [a rest needed the bridge's lateness](bugs/relays-make-a-peer-rest.md), and 11.1 and 10.4 s after. Those runs are too few to show a change.
