# One budget for all channels

**Decision.** Homes tell every bridge what their messages cost the mean peer. Over a fixed budget, leaders hold each channel near its own habit, and small channels wait for rounds.
Feedback from peers' lag was a trial beside c93f97b, and lost.

## The problem

With ten times the posts in every channel, the stand-in delivered 36 of 58 million late, by up to 85 s, and refused 5% of the sends ([one queue](one-queue.md#on-real-machines)). Its records gave the price of things.
Ten times the town square alone is 3.7 times the deliveries, and cost the peers' hosts 6 points and the bridges' none. The usual 7 deliveries a peer-second cost 24 points. So packets cost, and bytes hardly do: a packet is worth about 32 KiB.

## Options

| option | result |
| --- | --- |
| A fixed share for each home | By arithmetic it cannot work. The million's town square puts 45 times the mean on its home. And a burst of 1,000 in a channel of 999, allowed in each of 16 homes, is 48 s of the stand-in's deliveries. |
| One budget, shared equally among channels | By arithmetic the town square would get a tenth of its usual rate, flooded or not. No function of size tells a flooded channel from a busy one, so only its past can. |
| The median lag of each bridge's peers, then the median over bridges, driving the same pressure | Built. It is too slow, as below: the lag must exist before it can be reported. |
| **One budget, a habit for each channel, and rounds for all** | Built. |

2,000 processes on four cores, about half busy in calm, with four bridges on two more. The flood lasts 15 s. Others shared the machine, and each cell is one run: late deliveries; the slowest; refusals.

| build | ten times | thirty times |
| --- | --- | --- |
| 0.2.0 | 164,798; 17.0 s; 1,704 | |
| Only rounds for all | 0; 1.0 s; 0 | 1,687,562; 28.3 s; 20,264 |
| Only the budget | 9,671; 15.9 s; 11,783 | 81,679; 23.9 s; 49,653 |
| Rounds and feedback | 439; 6.2 s; 331 | 1,141,465; 24.7 s; 25,971 |
| Rounds and the budget (c93f97b) | 0; 2.5 s; 11,214 | 12,025; 22.8 s; 49,523 |
| The same, and sends in doubt excused (55135f2) | | 1,467; 5.9 s; 47,400 |

I had expected the budget to do the work. At ten times, the harm is all in small channels' prompt pushes, which took a run's mean from 5.7 writes a peer-second to 10.2. With rounds for all, these cores carry ten times unrefused,
so the budget refuses what they could have delivered. That is the price of not asking the peers. At thirty times only the budget helps, and what is still late was accepted in the flood's first second, or waited behind that.

## What failed on the way

- **Habits in bytes.** A bucket spaces posts evenly, so each gets a packet of its own: the model stayed at 1.2 budgets. Counted with packets, it settles at 1.0.
- **Spare capacity in proportion to the habit.** In the model it spared middling channels when clubs flood (42 refusals for 399), but refused clubs when large channels flood (238 for 4), and let a step through for 2 s longer.
- **Acks of 22 s in a network that had recovered.** A send whose first attempt was lost cannot be refused, so it asked once a second until it was unknown. A user's first sends in doubt now pass.
- **A refusal at target load,** on real machines. A bridge that woke from a freeze told its few peers before its shrunken audiences, and one seat read too high a load. They now go together.
- **Clubs waited in calm,** since one bridge's own load is uneven. It now needs 1.6 budgets.
- By arithmetic, one user's 1,024 devices in every channel would have been two thirds of the stand-in's budget. A user then counted for 64 memberships at a seat, which [let a large sidebar escape](bugs/overload-large-sidebar-escapes-audience.md).

## Where it failed open

At 37b54d8 the stand-in saved 101,000 of 131,000 sends at thirty times, and fell 210 s behind. Its records and the audit's `surges` showed three holes, and one unfairness.

| hole | how it showed | change |
| --- | --- | --- |
| Each user's first sends in doubt passed both of a channel's limits. Acks of 3 s put the whole crowd in doubt. | The town square saved up to 352 a second, where its limits come to about 42 and 70. In a unit test a crowd got 28 a second, and all 500 in doubt. | They are charged, and only borrow ahead of the others (3269975). |
| A late word of a home's load counted as none. | Bridges were pressed for 3 to 25 s of a flood of 16 s and its long backlog. | It keeps up a pressure that has begun. |
| A seat samples only the bridges that it feeds, so one whose peers had left saw little load, and still led. | Pressed for 1.2 s, where the others were for 7.2. | It heeds a fuller seat's pressure. |
| A flooder kept its channel's allowance empty, and its hints at 10 s. | A phone's post waited 29 s. | A flooder gets only what the others leave. The same seed then gave 4.7 s. |

With 2,000 processes on six cores at thirty times, one run each: 304,217 late and 25.5 s before all four, and none and 1.5 s after. They were not measured apart.

## Sends with no answer in 13 s

The outbox gives up after 12 s, on the peer's timer. With all limits lifted at thirty times, timers that were over 0.8 s late had waited a mean of 0.4 s to run, 0.8 s behind readers and 1.3 s for the lock, and at worst 19 s for the lock.
Those processes got a 500th of a core. The eight cases listed from the stand-in were all on one host. No run since c93f97b has had one.

## On the whole stand-in

| | ten times | thirty times |
| --- | --- | --- |
| 0.2.0 | 36 million late, 85 s | not run |
| The budget (37b54d8) | 7,639 late, 7.5 s | 75 million late, 210 s; 101,000 of 131,000 sends saved |
| With the gauge and the sends in doubt mended, and peers that rest (e0d0e3b) | None late, 4.7 s | 2.7 million late, 25 s; 43,000 saved |

What is left comes from the flood's first second, which is accepted before any home has heard of the others' load.

## Left open

- One user who floods many large channels causes pressure. In a trial with a tight budget, 10 to 171 of the others' attempts were refused, nearly all in the first 1.5 s, before the flooder shows. A cure needs a user's cost over all shards.
- Target load is 0.63 of the budget at every size of the traffic model. A network whose peers all share several busy channels is over it in calm, and its operator must raise it.
- While many clubs are flooded, the bursts of an unflooded channel of about a thousand are refused: 408 refusals in the model's 15 s.
- In the million's model, refused posts that come back are still being refused 10 s after a flood of thirty times.

## The audit on new seeds

At 37b54d8, on six cores of a machine at a load of 30 to 80. The slowest delivery in seconds, on seeds 501 to 505. A scenario wants all six cores, and most ran two at a time. Only `on-time` ever failed.

| scenario | two at a time | alone |
| --- | --- | --- |
| `overload` | 2.4, 2.7, 2.2, 2.3, 3.0 | |
| `overload-faults` | 2.6, 2.5, 2.5, 2.3, 2.4 | |
| `capped-disks` | 3.4, 2.8, 2.8, 2.1, 2.2 | |
| `floods` | 1.1, 2.0, 2.6, 0.9, 3.0 | |
| `phones-flooded` | 2.2, 1.6, **8.5, 10.8, 15.0** | 503 to 505: 3.5, **5.9**, 1.6 |
| `throttled` | 501 and 502: **19.2, 14.6** | 2.7, **6.3**, 3.5, 2.0, 2.7 |

These networks of a few dozen peers are far under the budget, so nothing answers to their processors being full. That is the likely cause of the late runs, but they were not traced. Feedback from lag, beside the budget, is what could refuse there.

## How the shared budget counts

The cost is a message's bytes plus an overhead. That is counted in two ways: as 32 KiB for each packet, and as 12 KiB
for each message. The default budget allows at least ten posts of 1 KB a second, where the target load is seven. A network
of under 2,000 peers gets a larger one.

| the budget is exceeded | what happens |
| --- | --- |
| When counted by packets | Every channel's messages wait for the bridge's next [round](../docs/architecture.md#rounds), so that they share packets. |
| When counted in both ways | Each channel is held to a little more than its usual rate. What is left goes to the cheapest channels first. |

One channel counts for at most a quarter of the budget, so a flood in it cannot hold the others back. Within a channel, a
flooder gets only what the other users leave. A shard's occasional users are not refused for the budget, as long as they
together keep to their usual rate.
