# One rig that fails as real machines do

**Problem.** A gain on one machine twice failed on real ones. The last was a prototype that gave each bridge a window of 64 unacknowledged
packets, and made peers slower to leave a bridge. On a rig whose only limit was packets, it cut a storm from 45 s to 3. On real machines, with 31,250 peers
across three regions, its cold start took 76 and 81 s against the product's 16 to 25. With two-core bridges, its one run turned a 2.4 s freeze into 51 s.
Those hosts were short of processor time, and 70 ms apart. The old rig had neither.

## Options

| question | option | outcome |
| --- | --- | --- |
| Where packets queue | `tc` on the host's own device, as `narrow-links.sh` had it | A packet that waits there still belongs to its socket, so TCP does not repeat it. Repeats are what feeds a real collapse. |
| | `tc` in a router's namespace for each host | It shows the collapses. Delay would need `netem`, which not every kernel has, and no processor time can be charged. |
| | **A TUN device, and a process for each host that moves its packets** | Chosen. Rate, queue, delay, loss and cost are 200 lines in one place. |
| How a processor fills | A core for each host | Twelve hosts need twelve cores, and far more peers to fill them. |
| | **A control group's quota over 40 ms, shared by the nodes and the process that moves their packets** | Chosen. That process spins for each packet, as a tunnel or a virtual card would. |
| How that process waits | A 1 ms sleep through Go's scheduler | 0.11 to 0.19 of a core for each host, about as much as a bridge. |
| | **A 2 ms sleep by a raw system call** | About 0.05 of a core less. |
| The trace's start | A fixed time | It hides a slow cold start, or lets the load begin inside one. |
| | **When all have joined, read from the first host's log** | Chosen. It works with older builds too. |

On the real machines a bridge with 5,200 peers filled 1.5 cores of its host. With that many peers and 25 µs a packet, the rig's takes 1.2 to 1.4.
The defaults are that host cut to 1,500 peers: 0.6 of a core stands for two cores. The limit of 2,900 packets leaves calm bridges 72 to 86% full.

## What it shows

The slowest delivery in seconds, with 4,500 peers on six cores of a machine that was busy with other work. "Product" is 0.6.0. Each figure is one run, and a second is another seed.
A collapse lasts until the limits are lifted, so the run's length caps its figure. No run lost, repeated or misordered a message.

| case | product | prototype |
| --- | --- | --- |
| `calm` | 0.6 | |
| `storm` | 48.5, 50.5 | 4.8 |
| `failover` | 26.6, 27.0 | |
| `weak-host` | 20.5, 22.6 | |
| `choke` | 37.1 | |
| `storm --short-of processor` | 2.8 | |
| `weak-host --short-of processor` | 22.5 | |
| `freeze --short-of processor --regions` | 13.8 | 3.7 |
| The same with `--bridge-cores 0.45` | 58.5 | 22.6 |
| Cold start in one region; across regions | 10.1 to 10.6; 10.8 | 10.5; 22.7 |

With `--phones 0.8 --regions --last-mile 200ms` and no limit, a calm bridge passed 6,700 to 7,500 packets a second, where native peers in one region need 2,100 to 2,500.

The prototype's window is a fixed number, so it needs a real bridge's share of peers to show. These are three runs each, in turn, on an idle 32-core machine, with
`freeze --short-of processor --regions --packet-cost 25us`:

| network | | product | prototype |
| --- | --- | --- | --- |
| 15,600 peers on 12 hosts, three bridges of two cores | Cold start | 18.2, 18.3, 18.7 | 68.5, 69.9, 70.9 |
| | The slowest | 17.1, 18.5, 29.3 | 3.9, 7.2, 10.0 |
| 24,000 peers on 12 hosts, four shards, six bridges of 1.5 cores | Cold start | 15.9, 16.5, 16.5 | 33.0, 33.4, 36.2 |
| | The slowest before the fault | 1.3, 1.3, 1.4 | 2.5, 2.5, 2.8 |
| | The slowest | 3.1, 5.4, 5.6 | 3.4, 3.6, 3.8 |

So the rig shows the product's three collapses. It would have rejected the prototype, for its slow start, its doubled wait in calm, and its lateness in `freeze`.

**It misses one thing.** On real machines the prototype took a freeze far worse than the product did. On the rig it collapses only where the product does too, and worse.
The real figure is a single run. The rig differs in two known ways, and neither has been tried at this size: its hosts of peers had no limit, where the real ones were 85 to 97% full in the late seconds;
and its packets have one price, where real ones cost about half as much in bursts, which the prototype breaks up. A design that passes here still needs a run on real machines.

## Wrong guesses

- **A freeze alone would do it.** With 3,000 peers and 0.47 to 0.6 of a core, the product took 2.6 to 3.1 s and the prototype 3.3 to 4.5. The real script kills a bridge 14 s before the freeze, so the case now does too.
- **A smaller window would stand for more peers.** It gave the slow start: 77 s with a window of 24 and 4,500 peers, and 117 s with 12 and 3,000. The freezes then took only 3.5 and 5.1 s.
- **A host could be cut to any size.** With 0.4 of a core, 45 µs a packet and limited hosts of peers, the product never finished a cold start of 3,000 peers across regions.
  A bridge admits 300 callers a second for each thread, whatever that thread gets, and its seats lost their quorum for the two minutes that the lab waited.
