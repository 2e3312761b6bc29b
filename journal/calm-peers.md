# What a calm native peer costs

## The problem

In an eighth of the million on 0.10.0, a calm peer took 410 µs a second, with 3.2 writes. A bare program of the same shape takes about 180 µs over the same TLS.
The peers' hosts were 70% busy, and only 28 points of that were in the peers' processes. The rest was for packets. Hosts that also had time stolen were full, and caused most late deliveries.

The targets are 1.4 times the bare program, 2.5 writes a second in `seat`, 5 ms for a return, and 0.25 cores for a relayed bridge.

## The profile, beside the floor

These are µs a peer-second in `seat`, from one profile each on three cores of a busy machine, with the kernel included. The bare program's packets crossed a virtual switch, which makes its writes dearer than the product's on loopback.

| | the bare program | 0.10.0 | now |
| --- | --- | --- | --- |
| The kernel's writes and reads | 71 | 40 | 32 |
| TLS and the socket's code | 35 | 33 | 30 |
| Scheduling | 17 | 18 | 17 |
| Hashes and signatures | 6 | 8 | 9 |
| Frames, the mesh and the rest of the logic | 15 | 63 | 49 |
| The subscription | | 28 | 19 |
| Allocation, collection and page faults | 1 | 38 | 43 |
| Handshakes, with the mesh formed; the lab | | 5; 18 | 6; 11 |
| **In all** | **145** | **251** | **215** |

No function takes 3%. A peer wakes three times a second, and each time all its memory has left the caches: by my count some 70 objects, on as many pages. So its cost follows the number of wake-ups, and hardly the instructions.
On real hosts there is one more large part. Handshakes were 18% of the calm, since the meshes were still forming, and 21% of the whole run.

## Where the writes come from

By the trace of `seat`, a peer that got all its channels from one source would need 1.33 writes a second for its messages. With a parent for each channel it needs 2.31. Beats and pings add 0.8.
Channels of over 3,000 members are a quarter of a peer's channels, and make three quarters of those writes. Channels of under 300 are half of them, and bring 3% of the deliveries.

## What was tried

`seat` played for 44 s with 660 peers a process, on seeds 5310 to 5312. The builds ran side by side on a machine that did nothing else, with four cores each. "Before" is 08506936, and "now" is 74a27668.
The later builds also had [the idle seats' patch](idle-seats.md), which with one seat a bridge only shifts the times of ticks and checks. Every promise held in every run.

| calm | a peer's µs a second | its writes | p99, ms | MB a peer |
| --- | --- | --- | --- | --- |
| The bare program | 165, 183, 158 | | | |
| Before | 279, 268, 243 | 3.18, 3.17, 3.10 | 508, 459, 483 | 0.41 |
| Fewer cache misses, and earned edges | 263, 254, 227 | 3.17, 3.16, 3.09 | 442, 475, 434 | 0.41 |
| **Now: rounds at every second tick too** | **221, 209, 190** | **2.39, 2.40, 2.32** | 918, 901, 852 | 0.41 |
| Now, and huge pages asked for | 215, 212, 189 | the same | | 0.41 |
| Now, and [our own TLS records](calm-peers-polled.patch) on dialled links | 209, 204, 183 | the same | | 0.37 |
| That, and no goroutine for each link | 213, 204, 185 | the same | | 0.29 |

So a peer takes 1.34, 1.14 and 1.20 times the bare program here, and took 1.69, 1.46 and 1.54 times. **That does not show the target met on real hosts,** where the old build took 2.2 to 2.4 times. The same gain would leave 1.7 to 1.9 there.
A bridge's writes to peers fell by 4%, and its time did not change, since in `seat` it mostly saves.

The last three rows were not taken. Huge pages had seemed to gain 13% in one run on a busy machine. The records' 2 to 5% is not worth taking clients off `crypto/tls`, and the poller, which packed peers would share, saves only memory.

| | before | now | now, with every edge built at once |
| --- | --- | --- | --- |
| A fifth returns after 20 s: the peers' ms for each | 9.6, 7.9, 8.8 | 7.2, 8.7, 8.1 | 9.0, 5.9, 7.8 |
| They are all back, s | 2.6, 2.3, 1.9 | 2.1, 2.2, 1.3 | 2.3, 1.6, 1.5 |
| The leader is frozen: the slowest delivery, s | 1.52, 1.46, 1.51 | **2.07,** 1.98, 1.82 | |

A return's cost is all peers' time in the next 14 s, less the calm's. **It misses the 5 ms,** and no change shows beyond the noise.

### Rounds at every second tick

Once a bridge's shards have 2,000 peers, a held message waits for an even tick, unless it would then be over a second old. The feeds keep their tick, so a silent home is noticed as soon as before, which `--tick-ms 800` would not give.
A post that a fault has already delayed goes at the next tick. The number is the one from which [phones are spaced out](headroom.md), and it is also below `seat`'s 2,600. A bridge that spaces its phones keeps all its rounds, or they could wait 1.2 s.

**It costs time in faults,** since a message that a frozen bridge or relay holds is older. These are the slowest deliveries in seconds, over six simulated seeds of 2,100 peers, whose channels wait as if they were thirty times as large:

| | every tick, 2 ms apart | every second | every tick, 70 ms apart | every second |
| --- | --- | --- | --- | --- |
| A bridge is killed | 0.45 to 0.46 | 0.84 to 0.86 | 0.98 to 1.17 | 1.25 to 1.43 |
| A bridge is frozen | 1.05 to 1.34 | 1.31 to 1.55 | 1.63 to 1.85 | 1.68 to 2.13 |
| Relays are frozen | 1.62 to 2.08 | 1.62 to 2.43 | 1.77 to 2.39 | 1.86 to 2.81 |

With real sockets a freeze took 0.3 to 0.55 s longer, and passed its target of 2 s in one run of three. I took it all the same, because real runs miss the 5 s on hosts that are full of packets. That it mends those is not shown here. `--tick-ms 200` gives the old waits back.

A child bears with a slow parent that has not paused for 0.5 s, and now each parent pauses for 0.8. I first had the child guess that from the gaps. That changed small networks too, and reshuffled a simulated test, so the beat says it.

### Edges that must be earned

An edge costs about forty pushes, and a ticket every five minutes. In a large network, a channel with under 0.2 messages a second gets one only after the bridge has pushed 20 in its place.
Before the first traffic nothing tells a quiet club from a hall with few local members, so an idle network still builds all its edges. `seat` has few quiet edges, since most of its small channels have one member on a bridge.
It shows no gain above. It is meant for the real runs, where they were half of all edges, and it has not been measured there.

### Fewer cache misses

A subscription's reader waits on one channel in place of five. Its queue of events allocates nothing for a usual round. A neighbour's run, and the poll that follows, no longer ask the untouched cores for their deadlines.

## The cap on segments

A listener [limits segments to 1,220 bytes](bugs/mtu-hole-stalls-clients.md) on Ethernet. The lab's listeners do not, so I lowered loopback's MTU from 1,500 to 1,260 instead, with the kernel handling each segment by itself.

| | uncapped | capped |
| --- | --- | --- |
| `seat`: a peer's segments a second | 14.2, 14.3, 14.1 | 16.4, 16.6, 16.2 |
| Its µs a second | 258, 227, 203 | 267, 237, 212 |
| A bridge's cores | 0.51, 0.50, 0.44 | 0.50, 0.50, 0.45 |
| A bare TCP copy under the real option: ms a MB | 12.4, 11.8, 9.2 | 15.8, 13.5, 12.2 |
| The same with the kernel's offload | 1.1, 1.1, 0.7 | 1.0, 0.6, 0.7 |

So the cap costs 15% more packets and 4% of a peer's time. It costs bulk transfers 14 to 32% without offloads, and nothing that shows with them. It stays.
Ethernet itself matters more: a peer has three times the segments that it has on loopback, or on the test machines with their MTU of 60,000. Sparse rounds save fewer of those, since the bytes are the same.

## What is left

- **A relayed bridge is not at 0.25 cores.** In the eighth it took 0.50, and 2,800 of its 4,950 writes a second were beats. Writes were 22% of its profile, pings 12%, scheduling 10%, saving 12%, rounds 9% and composing beats 6%.
  Sparse rounds touch only the 1,600 pushes. [Rarer beats](beats.md), [longer bursts and quiet beats](calm.md) have each been tried, and each lost in a fault.
- **A return is mostly handshakes:** the primary, the standby, and both ends of each edge. In a profile they were two thirds of it. Growing the handshake's stack in one step would save about 6% of each, and a faster signer 4%. I built neither.
- A peer that has changed its bridge gets no tags, and nor do those below it. Their signature checks were 4 to 7% of real hosts' profiles.
