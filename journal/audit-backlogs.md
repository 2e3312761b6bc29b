# A backlog that meets an election

**Decision.** The audit found two late cases in the senders' pace. The product was mended, and the checks stayed. [One queue](one-queue.md) has since replaced those senders.

## Seed 57

At 271d788, all 51 scenarios held in one run on 26 cores: 710,101 posts, 15,387,031 deliveries and 6,317 resets. Phones are timed from their
first send again. Three chosen runs followed, side by side and once each.

| Scenario | Seed | Posts | Deliveries | Slowest timed delivery |
| --- | --- | --- | --- | --- |
| `far` | 57 | 5,238 | 107,198 | 3.71 s, the slowest of the whole run |
| `overload` | 57 | 5,571 | 85,698 | 3.34 s |
| `overload-faults` | 57 | 14,158 | 212,281 | 3.60 s |
| `capped-disks` | 57 | 77,357 | 364,256 | 3.22 s |
| `phones-flooded` | 57 | 33,645 | 812,464 | 1.41 s |
| `phones-flooded`, on six cores | 2 | 25,721 | 641,063 | 3.55 s. On four saturated cores it had taken 17.8 s. |
| `capped-disks`, on eight | 58 | 78,123 | 389,749 | 2.96 s |
| `capped-disks`, on eight | 213 | 78,092 | 404,140 | **5.87 s** |

Seed 213 broke `on-time` 1,960 times, and nothing else: 98 posts of one phone, at each of 20 subscribers. It is not the fault that 8169df9 mended,
since no bridge refused a phone in this run. Times are from the phone's restart, when its 5 s began again:

| Time | What happened |
| --- | --- |
| −1.2 s | The phone begins a burst of 100, and is killed. |
| −0.7 s | The home's leader is frozen. |
| 0 | The phone is back, with 101 posts stored for that channel. |
| 0.8 s | There is a new leader. For the next 3 s a post spends up to 2.3 s between its stamp and its delivery. |
| 1.4 to 1.6 s | Three of the posts are stamped. |
| 3.6 s | They are delivered, and the other 98 are stamped. |
| 5.8 to 5.9 s | Those are delivered. |

The product is wrong, and the check is right. A client widens its window for slow disks only on an ack, and one that has just started has had none.
So its backlog goes through the log in two passes, where the election leaves time for one. That is read from `pace.ts` and the stamps, since the record
has no phone's single attempts. No Go peer's post from those seconds took over 4.5 s to the subscriber that was traced. The fault is not mended, and the run was not repeated.

No real machines ran this commit.

## Seed 59

70bacaf sends a phone's backlog behind its scout after a lost attempt, and changes only the TypeScript client. Every scenario with phones ran once on it,
and `capped-disks` five times, each on six or seven cores of its own. 15 of the 16 runs held.

| Scenario | Seed | Verdict | Slowest timed delivery |
| --- | --- | --- | --- |
| `capped-disks` | 213 | Held | 2.99 s |
| `capped-disks` | 214 | Held | 2.48 s |
| `capped-disks` | 59 | Held | 2.48 s |
| `capped-disks` | 60 | Held | 2.98 s |
| `capped-disks` | 63 | Held | 3.92 s |
| `phones` | 59 | Held | 1.74 s |
| `phones-stalled` | 59 | Held | 2.32 s |
| `phones-flooded` | 59 | Held | 3.98 s |
| `phones-operated` | 59 | Held | 0.88 s |
| `strays` | 59 | Held | 0.30 s |
| `rollbacks` | 59 | Held | 1.92 s |
| `rollbacks-fed` | 59 | Held | 2.78 s |
| `returns` | 59 | Held | 2.25 s |
| `returns-far` | 59 | **Broke `available` twice** | 4.32 s |
| `grants` | 59 | Held | 1.56 s |
| `issuers` | 59 | Held | 1.88 s |

### No run met the case that failed

So the five passes say little about the mend. A seed does not fix who leads a shard, or how much of a burst is saved before the kill.

| Seed | The frozen bridge led the burst's home | The nearest restart of a phone | Its posts that were stamped only after that |
| --- | --- | --- | --- |
| 213, at 271d788 | Yes | 0.7 s after the freeze | 101 |
| 213 | No | 0.7 s after | 1 |
| 214 | No | 1.9 s before | 0 |
| 59 | No | 0.9 s after | 58 |
| 60 | Yes | 0.5 s before | 0 |
| 63 | No | 0.2 s after | 1 |

The closest was in seed 59, where a phone came back with 101 posts 1.7 s after their home's leader was killed, and 0.9 s after the election. Five were stamped
by 0.5 s and the rest by 1.1 s. The log was quick then, and all reached the traced subscriber by 1.8 s.

### The mend covers one of three ways to meet an election

It cannot reorder or lose a post: each attempt still names the one before it, and only an answer settles one. But it acts only on `UNKNOWN`. A bridge says
`UNAVAILABLE` to a new attempt once the leader's link has ended, or has been silent for 1.6 s. These times are from the `Rig` of `waiting.test.ts`, with a new client,
100 posts of 1,000 bytes, an election of 800 ms and then answers that take 2.2 s. They are one run each of a model, with random backoffs.

| During the election, attempts get | All saved, before | After |
| --- | --- | --- |
| `UNKNOWN` at its end | 5.41 s | 3.37 s |
| `UNAVAILABLE` at its end | 5.55 s | 5.40 s |
| `UNAVAILABLE` at once | 5.80 s | 6.16 s |
| No answer | 7.53 s | 7.53 s |

What follows the scouts is bounded: 256 KB for all channels, and 128 posts in each. Every `UNKNOWN` allows that again, though. When each attempt got one after 500 ms,
a backlog of 1,000 made 3,590 attempts in 30 s, against 118 before, and 40 channels of 100 made 11,811, against 1,092. A bridge answers that late only when a leader or
a link is lost, so it would take one that keeps failing. No run has a crowd of phones with backlogs.

### A Go peer refused its own sends after a cut

This has nothing to do with 70bacaf. Nothing was late or lost, and no bridge refused anything. Times are from the end of a cut of 6.1 s:

| Time | What happened at `device-0` |
| --- | --- |
| 0.03 s | Seven sends from before the cut's end are acknowledged, 6 to 7 s old. |
| 0.65 s | It refuses two more, of nearly 6 s, since "the bridges answer more slowly than this peer sends". |
| From 0.55 s | A new single send takes 0.91 s, which is the path's three round trips. |
| 3.7 and 4.4 s | It refuses 17 posts of two bursts of 19 and 16. The cut excuses these. |
| 5.6 and 6.5 s | It refuses two more, which nothing excuses. |

`internal/outbox/pace.go` takes slow answers that last 500 ms for a queue, since after a stall they come all at once. Over 300 ms round trips they come 600 ms apart, so the
peer cuts its limit. Its own lanes then starve, and each answer that leaves one starved renews the congestion. That is read from the code and the times, since the record has
no single attempts. The product is wrong, and the check is right. The fault is not mended, and the run was not repeated.

No real machines ran this commit, and the 39 scenarios without phones last ran at 271d788.

## At b9b851e

That commit adds a far peer's round trips to the 500 ms, and lets a phone widen its window only once between saved posts. The whole audit then held with the seed
that had failed, 59: 51 scenarios, 683,039 posts and 14,928,110 deliveries. The slowest took 3.75 s, in `returns-far`, which had no refusal. CI shared the machine for two thirds of the run.

Both mends have a price. At 300 ms a Go peer notices a real queue after 1.4 s instead of 0.5 s, and no scenario has distance and overload together. In the model of `waiting.test.ts`,
a phone whose attempts are lost twice takes 5.4 to 6.5 s, where it took 3.3 to 4.4 s without the bound (three runs each). Allowing the wide window twice was not tried.
