# One queue for sends

This replaces the design in [overload](overload.md), whose last commit on main is e593070. All runs were on one 32-core machine that others kept at a load of 40 to 350.

## The problem

Five places refused sends, by dozens of rules that differed between Go and TypeScript. Even so, accepted posts took 14 s on starved bridges, and
at 30 times the posts only 0.6% were refused while 9 million deliveries were late. All homes shared one window, so 1,500 posts stuck on a stalled shard made a post to
another take 11.9 s. A late bridge told every home of its lateness, and 20 posts a second to an idle shard were refused.

Most of the old sender's rules answered one question that it could not know: is this silence a queue, or a loss?

## The two designs on the same traces

`test/sim/sendsim` joins real outboxes to real desks over a modelled path and disk. For the old design I ran the same files against its commit, with its desk
given the same interface to the log. Floods offer 19 times what a disk of 1 MiB a second takes, and the crowd 10 times. Seed 1. Each cell has: polite posts refused; the slowest ack;
unknowns; posts saved; attempts for each.

| scene | ceiling, allowance and scouts | one queue |
| --- | --- | --- |
| A burst on a slow uplink | 0; 3.0 s; 0; 2,648; 1.34 | 0; 2.6 s; 0; 2,635; 1.00 |
| A burst, a freeze | 0; 1.4 s; 0; 3,568; 1.52 | 0; 1.6 s; 0; 3,568; 1.11 |
| A burst, a kill | 0; 0.7 s; 0; 3,563; 1.46 | 0; 0.8 s; 0; 3,563; 1.07 |
| A burst, far | 0; 0.9 s; 0; 3,563; 1.00 | 0; 2.3 s; 0; 3,563; 1.00 |
| A burst, slow commits | 4; 1.6 s; 0; 3,559; 2.16 | 0; 2.3 s; 0; 3,563; 1.00 |
| A crowd | 248; 4.4 s; 0; 14,380; 3.39 | 24; 2.5 s; 0; 14,412; 1.12 |
| A crowd, a kill | 243; 4.4 s; 0; 14,409; 4.20 | 24; 3.1 s; 0; 14,221; 1.38 |
| A crowd, a starved gate | 445; 3.0 s; 10,203; 4,607; 18.70 | 0; 3.4 s; 0; 40,956; 1.01 |
| Floods of large posts | 0; 2.9 s; 0; 3,164; 2.22 | 0; 2.0 s; 0; 3,220; 1.01 |
| Floods | 584; 7.7 s; 0; 13,863; 2.07 | 0; 2.3 s; 0; 13,951; 1.04 |
| Floods, a freeze | 589; 8.8 s; 0; 12,399; 2.52 | 0; 3.1 s; 0; 13,087; 1.12 |
| Floods, a kill | 584; 8.0 s; 0; 13,321; 2.60 | 0; 2.3 s; 0; 13,788; 1.14 |
| Floods, a quicker disk | 38; 1.5 s; 0; 61,359; 1.10 | 0; 1.7 s; 0; 64,603; 1.00 |
| Floods, an early freeze | 433; 7.8 s; 0; 13,957; 4.37 | 0; 4.4 s; 0; 13,202; 1.20 |
| Floods, far | 623; 8.5 s; 0; 12,875; 2.37 | 0; 3.1 s; 0; 10,509; 1.19 |
| Floods, far, a freeze | 624; 10.4 s; 0; 10,915; 3.14 | 0; 4.8 s; 0; 9,249; 1.50 |
| Floods, slow commits | 594; 7.7 s; 0; 10,937; 2.61 | 63; 3.4 s; 0; 8,414; 1.14 |
| One large channel | 0; 0.0 s; 0; 13,447; 1.00 | 31; 0.0 s; 0; 3,854; 3.49 |

The old design wins in three places. A far burst takes one round trip and not three. A burst in a fault is a little quicker. And it saves more of a far flood, by being late with it.
In "one large channel" it refuses nothing because it knows no audience, and the model has no subscribers to be late.

## What the design did not have at first

| seen | mended by |
| --- | --- |
| The sender could not tell a queue from a loss. | The leader says once that it **holds** an attempt that has waited 100 ms. That also brings the window early, and measures the queues on the way. I weighed a probe without a payload, which costs a round trip after every election, and did not build it. |
| In a flood's first second the floods, still light, took the log's reserve: 95 polite refusals. | The reserve is counted apart from the budget, and goes by use against those who fill the log: 0. |
| Far away, windows kept the log from filling, the overload lapsed, and 18,638 attempts came in half a second. | It takes less to prolong an overload than to begin one: 4.2 attempts a save became 1.4. |
| Posts in doubt waited for a narrow window, and could not be refused: 8.8 s. | They pass the window: 3.9 s. |
| The budget grew on prompt commits to 1.5 s of the disk, which then fell into doubt in a freeze: 6.8 s. | It grows only as far as a measured wait supports: 4.6 s. Far floods then save a quarter less. |
| A silence sent 8 KiB over both links, which lengthened the queue that caused it: 2,256 repeats for a crowd's 2,000 posts. | One post, or more only in proportion to the round trip: 296. Slower growth of the flight then gave 28. |
| A fixed delay between far bridges was taken for a queue, and shut the flight to one post: 23 s. | The wait counts from the quickest, and a few posts are always in flight. |

## What only real processes showed

**Capped disks.** The audit's `capped-disks` was late on seeds 301 and 302, by up to 0.4 s where the machine was not swamped. Logging each leader twice a second showed that every late post followed a lapse of
the overload, which let 2 MiB into a log whose commits took 2 to 3 s. Now a flood's recent use comes out of its calm budget, and an overload lasts while anyone fills a window. Seed 303 then had a slowest delivery of 2.4 s.
Late commits have prolonged an overload too since then.

**Three bridges on one core.** I had given Go peers a first flight of 256 KiB, so that a backlog takes one pass. That was wrong. At 30,000 posts a second, 200 peers put 92,000 attempts on the way before
any window came. They expired there, so the leader's log was idle and it lifted the windows. And I had excused late words after a stall, so the senders never narrowed their flights. The model's gate was too
quick to show it.

| 30,000 a second offered | saved a second | p99; slowest ack | unknown |
| --- | --- | --- | --- |
| A first flight of 256 KiB (3347fed), for 4 s | 1,531 | 11; 73 s | 33,979 |
| 8 KiB, narrowed by any late word (39d42c8), for 5 s | 2,483 | 4.1; 7.6 s | 0 |
| The old design, for 5 s | not finished after 100 s, where the row above took 66 | | |

At a load of 150, 39d42c8 saved 1,449 and 2,126 a second of 3,000 and 9,000 offered. At a load of 50 it saved 2,942, 2,923 and 2,954 of 3,000, 9,000 and 30,000, with slowest acks of 0.7, 3.0 and 5.3 s.
The peers had three shared cores. The slowest acks were not traced. I guessed that a sender's allowance for round trips, which a queue inflates, was the cause, but one run without it gave 7.7 s at a load of 95, so I left it in.

At 3,000 posts a second on four bridges, alternately, the ack's p99 was 34.8 and 12.0 ms before, and 11.3 and 10.2 after. A bridge used 1.6 and 1.4 cores before, and 1.0 and 1.1 after. Rounds and feeds changed in between too.

**The slowest acks, traced.** With the core to themselves the bridges took 4,400 to 6,800 a second, and at 7,000, 21,000 and 70,000 offered no ack took over 3.9 s. With three or four busy loops on that core, 30,000 offered gave 4.6, 10.1, 5.7 and 5.6 s.
Those posts had waited up to 7.9 s in their senders' lines, where a stall or a widening flight did not count. Counting all of it once a home has a window in force gave 5.9 and 4.3 s, and stays (37b54d8).
Refusing after 1 s there gave 9.5 and 4.2 s, and refused 93 polite posts in the model's freeze. What is left is a sender's first seconds, before any leader's word.

**A frozen leader.** In 36 simulated runs the slowest ack took 0.77 to 0.94 s: 0.7 to 0.8 for the election, up to 0.1 until the bridge's next look at its trunks, and 0.05 for the hint. 1,000 real peers gave 0.78, 0.98 and 1.04 s, against 0.99, 0.93 and 0.91 at 356f9af.
With 2,000 on the same cores it was 1.1 s, of which up to 0.2 was the last attempt's own way. The hinted peers now move at 0.6 s, so their dials are the likely cause. I found none in the sender. Looking every 20 ms while attempts are stranded (bc785ad) gave 0.74 to 0.85 s in 18 simulated runs.

**The ack's p99 at 3,000 a second** is the disk's. On six cores of a busy machine it was 24.1 and 18.4 ms, and 6.4 and 4.4 with the data in memory. `GOGC=400` gave 27.1 and 14.6, which is noise. Nothing was changed.

## The audience

A budget of bytes times audience that lets the million's town square run at twice its peak would bind nothing in a smaller network, where the peers are no stronger. So the budget is small, 256 MiB a second, and
every channel has a floor of 80 KiB a second. A channel of 999 still takes a burst of 1,000. Feedback from peers' lag is not built: they report it, and only the histogram reads it.

## Places

An exact count of a user's places would need the users in every census. Each seat instead takes a third of them, and half as many again from members, so that two seats can carry the third's.

## Memory

With a budget of 256 MiB, a bridge that saved and served 256 MB peaked at 361 MiB while the cache of pages was still unbounded, and at 285 with it bounded. The rest was the program's code and what malloc keeps
of Pebble's cache. With room left for both, 160 MB gave 221.

## Left open

- A flood in doubt cannot be refused across an election. Over 300 ms round trips, with 19 times the disk offered, its posts took 4.8 s to their acks.
- A burst that is as heavy as the floods' shares is refused in part, as in "slow commits".
- With one user's 50 devices joining 2,000 channels each on two cores of bridges, the others' slowest delivery was 0.7 s, and 0.2 s when they asked for heads. At a load of 130 or more those were 1.4 and 0.75 s.
- The audit's `throttled` was late in three runs at loads of 40 to 200: in the last, every ack was on time and one subscriber got messages up to 7.9 s after their send. On seed 305, in a quieter minute, its slowest delivery took 2.0 s.
- On seed 304, at a load of 350, `overload-faults` was on time and failed `survives`: its last reads all succeeded, but took seconds each, and 11 channels were not reached in the 45 s allowed.

## On real machines

50,000 processes on 64 four-core hosts, at 50fafd8, one run each. Ten times the posts in the town square alone were refused by its audience budget: 1,212 refusals, and no delivery over 0.8 s.

**Ten times the posts everywhere failed, and worse than at 356f9af** (9 million late, by up to 28 s). Only 2,300 of 46,255 sends were refused. 36 of 58 million deliveries were late, by up to 85 s, and 17 sends had no answer.
The homes could save all of it, and nearly every channel stayed under its own budget, so nothing stood against the sum. Bridges' hosts went to 91% busy, peers made 3.1 million repairs from them and 28,000 moves for silence, and acks queued behind deliveries.
A budget for each channel cannot bound a network. [One budget for all channels](surges.md) followed.

## Repeats over a link that still has the attempt

A 2 s pause of a near bridge cost a burst four repeats, two rounds over both links, where 0.1.0 made one. A bridge reports the attempts that it loses with a leader, so a blind repeat on the same link
gains only that word's round trip. For a stall's first 1.5 s, less ten round trips, a link that has the attempt open is now skipped. From 150 ms on nothing changes.
Skipping for every post was tried first. It broke the test that a lone lost post is repeated within 1.6 s beside a frozen standby, so only a post with more attempts behind it is spared.
