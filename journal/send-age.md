# A send's age counts from its sender

**Decision.** Each attempt says when its send falls due, 2.5 s after the app made it. While a queue stands, the first bridge and the leader turn later ones away before they do any work on them. [The manual](../docs/overload.md#the-age-of-a-send) has the rules.

## The problem

A leader refused only what had waited in its own queue. Full bridges queue elsewhere: in sockets, before their lock, and on their trunks. A sender took that silence for loss and repeated the send, which put it in doubt, and a send in doubt was never refused.
With 2,000 senders and three bridges on one core, posts were acknowledged after up to 10.6 s.

## Options

| option | verdict |
| --- | --- |
| Each hop adds the time that it held the send | Not built. No process sees the time in a socket's buffer. |
| Each link keeps the least difference between its ends' steady clocks | Not built. A link's first send has nothing to compare with, and a phone's clock can stop while it sleeps. |
| A due time on the home's clock, which the sender checks against its own | Chosen. Senders already estimate that clock for expiry. A wrong estimate costs a repeat, and never a refusal. |
| Refuse every late send | Not built. It would refuse a lone post out of a tunnel, and all that a pause has held up, and make room for nobody. |

## What the deadline alone did not mend

In `sendsim` it was enough: floods of 14 and 21 times a bridge's capacity fell from 5.0 and 8.8 s to 2.6. Those runs assumed that a refusal costs a quarter of a save, which was not measured. The test now charges it in full, and still keeps the 5 s.
On real processes the first run was no better, at 11.1 s. Tracing the slow sends showed three more causes.

- A queue lengthened the measured round trip, so near senders behaved as far ones, and repeated every 0.4 s. They now go by the least round trip, and repeat nothing unanswered while they have a window.
  Going by any late word instead of a window broke the rule that a lost attempt is repeated within 1.6 s.
- A bridge took all waiting sends in one turn at its lock, of up to a second, while acks and heartbeats waited. A turn now takes 128 links.
- Peers left a living bridge as silent. That loses their attempts' answers, and such sends cannot be refused. This still happens on starved bridges.

## Results

Three bridges shared one core and the peers two, on a machine that others used. Data was in memory. Each figure is one run on a new seed. "Off" is the same commit without the deadline, the held repeats and the short turns. Those three were not measured apart.

`trace --scenario saving --peers 2000 --bridges 3 --shards 2 --duration 8s`, with no retries and about 10,000 channels, gave these slowest acks in seconds. No send ended unknown.

| posts a second | 0.7.0 | off | on |
| --- | --- | --- | --- |
| 5,000, about what they can save | 1.2 | 1.1, 2.3, 1.8 | 3.1, 1.7, 1.5 |
| 15,000 | | 3.5, 4.0, 3.3 | 3.4, 3.2, 4.0 |
| 50,000 | **6.1**, 4.5, **9.2** | **6.8, 6.5, 6.6** | 4.6, **5.07**, 4.0 |
| 20,000, four in five from phones | | | 3.4 |

They saved 2,500 to 5,000 a second with it on, and 3,100 to 5,100 with it off. The two lowest were the first seed's at 5,000 and 15,000, which did not run in turn with the other build.
Beside three busy loops on the bridges' core, 12,000 a second still gave 10.8 s, against 14.9 s and 1,035 unknown in 0.7.0.

`trace --scenario overload-30 --peers 3000 --bridges 3 --duration 24s` gave these slowest deliveries, with any unknown sends in brackets.

| build | the core to themselves | beside two busy loops |
| --- | --- | --- |
| 0.7.0 | 4.95 | **23.2** (688) |
| Off | | **24.4** (1,275) |
| On | | 3.5, 3.5, **14.8** (140) |
| And a late word of a home's load starts the pressure | | **18.6, 21.6** (397), **18.0** (24) |
| And a late leader presses by itself, and the gauge counts late ticks | 4.2, 4.8, 3.5 | **18.4, 8.4, 7.9** |

The first two good runs misled me. In the bad ones twice as much was saved, because the pressure of [the budget](surges.md) began 5 to 7 s into the flood. I blamed the rule that a late word starts none, but changing that alone gained nothing.
A leader now presses its large channels once its own sends and log are both late, which is about 2 s in. On two seeds that cut late deliveries from 509,000 and 784,000 to 197,000 and 15,000. The starved case is still a miss.

**Built and dropped:** raising the pressure from a bridge's own deliveries, message by message ([the patch](send-age-inrush.patch)). In the model of 50,000 peers the flood's first second fell only from 99 to 92–95 deliveries a peer, and clubs that nobody flooded were refused.
Large channels count for at most a quarter of the budget each, and their bursts probably let most of that second through.

## What passed for an overload

A model-run tester found three things that made a queue stand where there was none. [Their entry](bugs/false-queue-refuses-others.md) has the fixes.

The leader's own pressure also fired on a failover's backlog, so nearly full bridges refused posts at target load (`full-bridge-killed`, seed 9, in the simulator).
Switching it off mends that seed, but gives up the gain above. It now needs the shard's recent posts to be over 2.5 times its usual. No other factor was tried, and the tables above were measured before both changes.

These are the slowest deliveries in `overload-30`, in seconds, with the bridges alone on their core. The builds ran in turn, and the two changes were not measured apart.

| seed | before | after |
| --- | --- | --- |
| 711 | 3.8, **5.2** | **9.3**, 3.5, 3.2 |
| 712 | **5.04** | 4.1 |
| 713 | 4.6 | 3.7 |

The 9.3 s were the first run of all. It saved over a third more posts than its repeats, and was not traced. At 50,000 posts a second, the slowest ack took 4.4 s in one run of each build.

## Which rules the deadline replaces

None so far. Each was switched off by itself.

| rule | without it |
| --- | --- |
| Senders' windows | Up to 28 attempts for each save, and 2,417 sends unknown after a kill |
| A refused post's turn; sparing occasional users; homes' turns at a link | The test of each one's case fails |
| A starved seat's slower timers; putting off elections | Starvation is taken for a fault |
| A sender's narrowing of its flight, its longer patience in a queue, and a channel's narrowing | Each passes `sendsim`. On real processes, without all three, the slowest ack rose from 4.1 to 9.6 s |
| Floods wait for a follower; a silent home gets only the oldest sends | Both pass `sendsim`, which does not model their cases. Those were not run |

The rules for audiences, the log's budget, slow disks, flushes and refills were not tried.
