# Where a storm's time goes, and spreading the crowd

**Problem.** On [real machines](thirty-second.md), `million` took 5.3 to 6.4 s when a fifth of its peers returned, and those who had stayed waited up to 5.3 s. The targets are 5 and 3.5 s. Nobody had traced the way from a save to its readers.

**The floor.** Across regions a returner needs four round trips until its post is saved, and a calm delivery takes up to 1.5 s. So about 2 s would be possible on machines with room.

## Tracing

A peer now remembers how its last 16 batches of each channel came, and a relayed batch carries its age at each relay, in one byte a hop. The lab asks for that route when a delivery is its peer's slowest of three seconds, and keeps four of each kind for each machine.
The ages are by each relay's own estimate of the network's time, which has been off by 0.6 s under load.

The first traced run took 8.0 s in its storm, and 6.3 s for those who stayed. It and the bridges' metrics showed this:

- **The bridges made most of their own delay.** Any line at the door made pushes wait 0.8 s to merge. That wait counted as the bridge's delay, which stood at 0.7 to 0.8 s on all six. So heartbeats were put off to 2.8 s, no peer could rest, and peers took the wait for a queue of their own.
- **The slowest deliveries in calm,** at 1.7 to 1.9 s, were mostly pushes straight from a bridge, and came in bursts. The likely cause is the same merging, and not lost packets as I had [guessed](calm.md).
- **Nine queued posts in ten were saved within 1.2 s.** Most slower ones, and the slowest readers, were on one host that was 91% busy before the storm.

By the profiles of an earlier run, a return costs a peer's process about 9 ms. Seal checks, handshakes and collection take 1.5 to 1.8 ms each, and storing its new pass 1 ms.

## What was changed

| change | what it showed by itself |
| --- | --- |
| **A crowd stands still for 1.5 s, is then let in evenly until 7 s, and makes no push wait.** A relay with no room left no longer passes for a leaf. | On the rig's `weak-storm`, 4.2 and 3.9 s became 3.2 and 4.0. In three real runs, on other hosts than the traced one, the storm took 5.5 to 5.9 s, those who stayed 3.7 to 4.6, and the bridges' delay was mostly under 0.1 s. It costs the catch-up: 8.1 s in place of 5.4 on the rig. |
| A heartbeat says how old its heads are, and all waits for a parent count from the push | Simulated, 18 seeds, together with the next two: frozen relays cost 1.73 s on average in place of 1.93, and `crowded-door` 1.77 in place of 2.16. A starved machine's worst seed rose from 3.3 to 4.0 s. |
| A peer whose frames all come 0.5 s late may rest during a crowd | No gain showed on the rig. |
| An unanswered offer of a parent holds its place for 1.5 s in place of 0.25, so full hosts get fewer handshakes | No change in the simulator. On the rig peers carry about one point less. |
| A pass that says nothing new is stored after 20 to 40 s | Not timed. |
| A post that is made while waiting at the door redials at once, without two timers | Not timed by itself. |

On the rig, the rows after the first were together 0.2 and 0.6 s better on two seeds, without the last row. With it they were 0.2 and 0.4 s worse on two others, beside other changes. That is no shown gain. They aim at hosts that are fuller than the rig's.
Its `weak-host` now takes 4.4 and 4.7 s on two seeds, and 2.3 to 2.6 s for the other hosts, against a target of 2.

## What lost, and wrong guesses

- **Spreading over 10 s** would suit the catch-up's target of 15. But a peer counts as connected 3 s after a cut, so its messages are due after 8. It was not run.
- **Not holding a heartbeat that names heads** raised the mean of `crowded-door` from 2.05 to 2.40 s. It is [a patch](spread-returns-unheld-beats.patch).
- **Taking a heartbeat's own lateness off the deadline** seemed to be why one seed of `full-bridge-killed` went from 3.4 to 5.8 s. I removed it, since a push meets the same queue, but that seed stayed late. Its bridge was tipping over in both runs, which part at one extra repair. It has been on time since the door's pace was mended.
- **The crowd was what filled the peers' hosts.** They reach 95% while it still stands at the door. The queued posts, which are five times a calm second, seem to do that alone.
- **The simulator could judge the spread.** It charges nothing for history, and played a storm of 12,000 peers in 2.5 s.
- **Fixed limits would do on the rig.** The same load cost 0.17 cores in one run and 0.33 in the next, so `weak-storm` sizes its limits by the run's own calm.

## A sender's turns in a starved process

At an eighth of `million`, queued posts were saved after 3.4 to 5.4 s on the busiest hosts of peers. Each process there runs 500 peers on one thread, and a goroutine that yields waits about 0.5 s for its next turn.
Most of the slow posts were handed over after 0.3 to 0.7 s. By the code, at least five more turns followed: the timer that asks for the grant, the timer that dials, TCP's answer, the handshake's answer and Welcome.
The hub's timer yields on purpose, so that frames which have arrived go first. A peer without a link has none to wait for.

Now a send without a bridge asks for the grant itself, and the grant's arrival dials. The 30 ms in which a returner waits for its program's posts end with the first post. Idle returners keep both timers, so senders pass them.

In a trial, 100 peers started together on one thread, beside 500 busy sockets that made a turn last 0.5 s. Ten had a post. The table has the slowest time until the dial began, in three alternating runs.

| | before | after |
| --- | --- | --- |
| senders | 1.16, 1.18 and 1.16 s | 0.11, 0.10 and 0.10 s |
| idle peers | 1.16, 1.18 and 1.16 s | 1.16, 1.15 and 1.15 s |

That is two turns. The trial had no bridges, and does not show what real machines gain. Their slowest live deliveries took 6.3 s, so one second may not be enough. These were left alone:

- **The post still waits for Welcome,** because an attempt's expiry and salt need the network's time.
- **A second bridge is dialled after 1 s without a word,** which a starved process can cause by itself. The two busiest hosts opened only about 800 and 1,000 connections in the first 4 s, so there is little room for such dials.
- **The kernel took about as much of those hosts as the programs did,** and 15% was stolen by the hypervisor. They sent up to twice their calm packets, and saw 5,800 and 7,200 connections reset within 4 s. Those are probably the mesh links of peers that begin to rest. Closing them later was not tried.

## What is left

With the spread alone, nearly all late deliveries were of posts that a peer made while it stood in line. It has to dial again for the senders' lane, and each step then waits about 0.5 s in its full process, so the save took 3.0 to 3.8 s.
A longer line makes more of those. Changing lane on the open connection would save a step, and was not built.

The slowest readers are mostly four to six hops deep, since an orphan brings its subtree along. A lower limit on depth was not tried. Nor was a quicker forming of meshes across regions.
