# The audit

**Problem.** The lab and `e2e` check what their authors thought of, with the product's own types. The audit had to judge
the product from a record alone, also when records come from several machines and when an operator has undone messages.

## What is the truth?

| Option | Why not, or why |
| --- | --- |
| The last full history of each channel | It is the product's word. It also fails under retention and after a restore. |
| A model that predicts `seq` from the sends | Concurrent senders leave the order open, so this needs a search. |
| The union of all that anyone saw (chosen) | Every ack, event and answer is held against it, the last read too. Two stories for one `seq` show at once. Each epoch is laid over the log that it grew from. |

## How to make faults

TCP proxies cannot tell which bridge dialled, and do nothing for disks or clocks. In-process bridges cannot be killed or
frozen. So `audit bridge` runs the product's bridge in a process of its own with an injected dialler, listener, clock and
file system. The file system holds unsynced writes in memory, which makes SIGKILL a power cut.

## Can it fail?

Besides the doctored records in `check_test.go`, three broken products were tried:

| Change to the product | Scenario | Result |
| --- | --- | --- |
| The log is not synced | `quick` | `survives`, `one-message`, `history`, `exactly-once` and three more |
| A read skips the quorum's confirmation | `freezes` | `history` 10 times, `heads` 6 times |
| One send key in seven is forgotten | `quick` | `one-message` 26 times |

## What it found

No single fault lost, repeated or reordered a message. The findings came from state that one fault leaves for the next.

| Finding | Scenario |
| --- | --- |
| A second restore left subscribers on a fork, without a word (187 cases in one run) | `wrong-backup` |
| Catch-ups in a stalled shard held every slot, so a healthy channel never came | `stall_test.go` |
| A leader with a stuck disk kept the lead for up to 30 s if both followers had lately been slow | `slow-disks` with seed 2, then `hiccups` |
| `network replace` refused to end the stall that the manual says it ends | `replace-stall` |
| A leader cut from two bridges: 5.6 s. Over 300 ms round trips: up to 6.5 s | `cuts`, `far` |
| One nearly full disk refused polite sends; a flooder of large posts got its neighbours refused | `full-disks`, `floods` |
| A send without a grant ended unknown after 12 s when its bridge failed | `freezes` |
| A burst of 1,000 took 7 s once acks took over 300 ms | `throttled` |
| Overloaded disks kept accepted sends waiting for 5 to 8 s | `overload` |

## Where the audit itself was wrong

- It wanted a send key to hold for ever. The promise is for as long as the message is kept.
- It timed the second delivery of a post that a restore had given a new ID, or undone and brought back, and it took a
  reset's fork from the last epoch alone.
- It delayed only the dialler's writes. Each bridge sends Raft's messages on the link that it dialled, so a stated 300 ms
  was 600 ms. Roaming subscribers also left too soon to get anything over such links.
- `shardline send` repeats a refused send by itself, which under overload looked like one slow attempt.
- At first every channel was busy, which hides a lost last message, and no log was long enough to need a snapshot.
- The first try at the stalled catch-ups passed, because its downloads were small enough to finish.

## An independent review of those changes

Each old check was wrong, and each replacement was looser than it had to be.

| Change | The old one | What the new one let through | Now |
| --- | --- | --- | --- |
| A key may save again under retention | Wrong by promise 3, though a fresh run did not trip it | A key forgotten while its old message could still be read | No later query may return the first message |
| Posts that a restore brings again are not timed | 20,689 false alarms in one run | Any delay in them, and 5,904 first deliveries made before any restore | Due 5 s after the restore |
| A reader in an abandoned epoch may be reset further | 426 false alarms | A reset to any place | To the fork or to the start |
| Half the delay each way between bridges | Gave Raft 600 ms | Nothing | Unchanged |
| Roamers stay longer | Too short to catch up over 300 ms | A quarter fewer resumes, in every scenario | The first length again, and long only after an empty visit or the last post |
| No command line under overload | Would time a refused send from its first try; a fresh run did not trip it | `tail` and `history` under overload | Only `send` is left out |

Two guards had no test: the Go check of a real seal, and the outbox's limit in bytes. Both held.

`throttled` then failed with seed 2: one peer had not caught up 5 s after its throttle had ended. The injector slept
off each read whole, and links read some 108 KB at once, so in three instrumented runs they stayed deaf for up to 5.2 s
after the recorded end. The sleep now ends with the throttle. The rate, the window and the limit are as they were.

## Phones, grants, returns and strays

The first audit left out the TypeScript client, grants that run out, the time to return from a cut, and faults in the
middle of an operator's work. These are new scenarios, so that the old ones keep their workloads.

| Question | Options | Choice |
| --- | --- | --- |
| How to drive the TypeScript client | A Node program that imitates the HTTP API, or JSON lines over pipes | Pipes. The imitation would have to invent cursors and refusals that the client does not have. The app's writes block, so a kill loses nothing that it had seen. |
| Who repeats a post when a phone is killed | The audit, or nobody | Nobody, once `send` has resolved. A repeat would hide an outbox that forgets. |
| When a lapse ends | When the backend is willing again, or when it issues | When it issues. Nothing promises how soon a peer asks again: Go took about 5 s, and TypeScript up to 9 s. |
| How a bridge holds attempts across a force | Frozen, or deaf on its old links only | Deaf. `network force` first waits 5 s for a frozen bridge, and a Go attempt expires in 3. |

The checker used to excuse any disorder between two epochs. That excuse is gone. With the home's epoch check removed,
`strays` broke `sender-order` 304 times in six forces; with it, never.

| Finding, with seeds 7 and 8 | Scenario |
| --- | --- |
| A phone stayed away for 6.6 s after it had a new grant, because denied dials had grown its backoff | `grants` |
| A phone with both its bridges frozen took 10 s to dial the third, which held up the healthy shards | `phones-stalled` |
| Over 300 ms round trips a phone's sends fell to one a second, and waited up to 87 s, with no fault at all | `returns-far` |
| Once that was mended, a phone's queued burst still went in flights of 1, 2, 4 and 8 after a cut, and ended 5.2 s after the heal | `returns-far` |
| Over 300 ms round trips a 20 s backlog took eleven round trips, and posts made after the heal came in 5.4 s | `returns-far` |
| One post of 128 KiB cost a polite sender the channel's reserve, so it waited 10 s while the flooder was served | `floods` |
| Beside one flooder, eight polite sends were refused because "the shard is behind", while no delivery took over 154 ms | `floods` |

One run of `returns` failed because the machine's own disk was briefly full: all four bridges said so together, and
refused as they should.

## The second audit

It first judged three faults of the audit itself, and one excuse.

| Fault | How it showed | Options | Choice |
| --- | --- | --- | --- |
| Node queues writes to a full pipe in memory | A kill in a burst lost 140 lines, which read as a cursor stored too early | Await each write; a private `setBlocking`; `writeFileSync` | `writeFileSync`, which leaves the handler synchronous |
| 32 closing reads of 1.47 s do not fit in 45 s | `returns-far` cancelled its last read, and called the messages lost | A longer limit; all reads at once; two at a time over 300 ms | The last. All at once would let a read take 22 s in every scenario, where now it has 1.4 s. |
| A phone killed just after its last grant came back with none | 4,496 late deliveries on real machines, all from two such kills | Start the lapse's window at the kill; have the app keep its grant | The app keeps it, which excuses nothing more |
| The excuse for an undone post held by a second device | Two doctored records passed: the device had settled the post, or the other had only repeated the later one | | Both now fail |

At 6d29c3d it ran all 36 scenarios with seed 11, and 13 more runs of `strays`, `returns-far`, `floods` and `phones`: 659,975 posts
and 16 million deliveries. 46 of the 49 held. Ten runs of `strays` missed no reset.

| Finding, with seed 11 | Scenario |
| --- | --- |
| A newest-first query whose limit equalled what retention had left said neither `more` nor `expired_through` | `retention` |
| A burst of 18 posts cost a polite sender the channel's reserve, beside a flooder of large posts | `floods` |
| A Go peer that got its grant back beside a frozen and then a deaf bridge had its messages after 7.1 s | `grants` |

The mends are c124575, 63e9495 and 4525f26, and all three scenarios then held with seed 11. Each fault needs a coincidence,
so its proof is the unit test beside the mend. Each audit should take a new seed.

### On eight machines

Both runs had the product of 6d29c3d, and neither passed as first checked.

| Run | Posts, deliveries | First verdict | Cause | Without that cause |
| --- | --- | --- | --- | --- |
| 1 | 92,135, 4.8 million | `on-time` 4,496 times | The phone without its grant, above | With those two stretches of 6 s excused, all held; at most 3.8 s |
| 2, with that mended | 74,984, 3.9 million | `heads`, `history` and `position` 31 times | One load's clock drifted from 42 to 55 ms ahead of another's, past the 50 ms of slack | All held; at most 2.8 s |

A probe after run 2 measured 59 ms. Taking that off as a constant held at 50 ms of slack but not at 5, which showed the drift.
The offset for each 10 s is the median gap between two machines' first sightings of a message. With that taken off, the record
held at 5 ms. `audit check` could do this itself, and would then need no `--slack`.

A third run, at 4525f26 with seed 21 and the clocks set alike first, held every promise as first checked: 75,107 posts and 3.9 million
deliveries, the slowest 1.36 s. On one machine, all 36 scenarios also held at that commit.

## Copies of a disk

The promises admitted that a restore could save a refused send, and no run had shown it. A post must lie in one leader's log
alone, and then be refused for longer than its attempts live. Cutting off only the leader would not do, since the next saves the
retry within a second. So `doubts` parts all bridges, lowers the users' limit to one post a second, copies the leader's disk, and
lets the others elect before it returns.

| Scenario, with seed 22 | 7a14f4d | 003dccb |
| --- | --- | --- |
| `doubts`: refused posts saved from a backup or an old disk | 29 | 0 |
| `doubts`: attempts that ended unknown | 0 | 539 and 662 |
| `rival-keys`: posts that ended `key_reused` and were saved from a backup | 8 | 4 |

| Where the audit was wrong | Now |
| --- | --- |
| It timed a post that only a restore saved from its send, 27 s before. | Due 5 s after that restore, and only if it was never acknowledged. |
| `doubts` ended its stall while the limit still held. A post in doubt may not be refused, so some were saved after 11.9 s or ended unknown. | The stall lasts until the limit is lifted, 6.5 s longer. It excuses no wrong answer. |
| `rival-keys` first used every channel, and the first sender won where its leader kept its log. | Only the channels of the leader that is copied. |
| `overload-faults` first killed and then froze. The restarted bridge was not ready until the flood had ended, so the freeze missed it. | It freezes first. |

Two more findings have no scenario. The TypeScript client reported a post denied before its removal was synced, so a power cut
and a wider grant saved it. And a backup that is restored a second time without a force founds the map's epoch again, which no bridge
can tell from the first time: `one-message` broke 1,639 times.

At bd7998f `doubts` and `rival-keys` held with seed 22. These did not:

| Finding | Scenario |
| --- | --- |
| With saturated disks and one bridge killed, a shard had no leader for 4 to 13 s, also at 7a14f4d. A seat's own pre-vote waits for its writes, and when it came last, the seat stood without starting its election timer and gave up a tick later. The first guess was a timer that was too short; five times as long changed nothing. | `overload-faults`, seeds 24 and 25 |
| A phone's post that may have been saved under a reused key held its channel's next posts for 15 s. | `phones`, seed 25 |
| Under one fault a reused key can end unknown, which `available` does not allow. | `far` and `phones`, seed 25 |

## A reused key after a restore

`rival-keys` demanded that a post which ended `key_reused` is never saved. That demand was wrong. Only a refusal promises
"saved nothing and never will". `key_reused` says that the key names another message, and a restore that undoes that message
undoes the answer too, as it does an ack. Calling the send unknown only passed the check: the same post was saved all the same.

Now such a post may be seen only in a forced epoch that lacks its rival, not before the outage of that force, and by a reader
that held the rival only after its reset. It is due 5 s after the restore. Nine doctored records must fail. With seed 26 at
4247820 the old check failed 4 posts, and the same record holds under the new one.

The longer stall in `doubts` excused every call and post for 6.5 s more. With the first window and seed 26, only `on-time` broke,
208 times. So the stall ends at readiness again, and a narrower window excuses only the sends that were open then. A first try forgot those
queued behind them, and called three unknowns wrong that promise 4 allows.

At 372776f `overload-faults` still fails `on-time`: 816 deliveries with seed 24 (at most 7.6 s) and 48 with seed 26 (6.1 s). No send
ended unknown, and each kill cost one term. That election takes up to 3.7 s on the saturated disks.

## Seeds 41 and 42

At 50298e9, 38 of the 41 scenarios held with seed 41: 496,992 posts and 11.7 million deliveries, none lost, repeated or out of order.

| Finding | Scenario |
| --- | --- |
| A Go subscription gets no `denied` event if its primary fails as its grant ends. Other bridges only say goodbye, which subscriptions do not hear. | `grants`, seed 41 |
| At most 11.7 s, with 364 unknowns (seed 41), and 9.0 s (42). A shard that kept its leader stalled too: the thawed bridge never catches up, and each of its seats may have 8 MiB in flight. With 1 MiB, one run each gave 6.0, 5.04 and (seed 24) 4.1 s, and no unknowns. | `overload-faults` |

| Where the audit was wrong | Now |
| --- | --- |
| It dated a stream's break by when the reader noticed, which the one that dozes does up to 12 s after a kill (`peers`, seed 41; `issuers`, 42). | The rig notes each kill of a peer. Only a stream that was open then is dated by it. |
| In `doubts`, a send that was acknowledged at once could still be delivered 11 s later. | Its ack ends the excuse. |

## Seed 41 again

At 17c695b, 40 of the 41 scenarios held: 499,156 posts and 11.8 million deliveries, none lost, repeated or out of order. At 8de4442
`grants`, `issuers`, `returns`, `refills` and `far` held with seed 43.

| Finding | Found by |
| --- | --- |
| 128 deliveries were late, by at most 0.42 s, and no send ended unknown. All fell in the freeze: the election took 1 s, and the new leader then saved a burst of the flood first. | `overload-faults` |
| The fix for `denied` ended the subscriptions of a peer that was offline past its grant's end, since its callback was still backing off. No scenario cuts the backend off with the peer. Mended in e9e373b. | Reading, then a test |
| The audit let a send take over 13 s on a peer that was only cut off. It no longer does in a timed cut, and `returns` and `returns-far` held with seed 44. | Reading |
| `available` dates any later break of `tail` by the kill of its peer, which `tail` outlives. Its next run repeats messages, so `exactly-once` still fails. | Reading |

## Seed 45

At a41c556, 40 of the 41 scenarios held: 497,837 posts and 12.0 million deliveries, none lost, repeated or out of order. No check changed.

| Finding | Found by |
| --- | --- |
| 1,136 deliveries were late: at most 5.4 s in the freeze, and 8.8 s after the kill. No send ended unknown, and no election took over 1.5 s. All 114 acks that took over 4.5 s after the kill needed the thawed bridge, so 1 MiB in flight has not ended that cause. | `overload-faults` |
| A Go peer that was offline past its grant's end still loses its subscriptions if an earlier callback hangs, or the one on its return fails. | Reading e9e373b, then a test |
| b160eb0 only takes an excuse away. The tests of b160eb0, e9e373b and 551ab12 each fail without their change. | Reading, then undoing each |

## A review of the checker

### A stream and the kill of its peer

The reader that dozes notices a break up to 12 s late. Dating every break by a kill also excused a stream that the peer had dropped
earlier, which is the fault that this reader is there for, and any later end of `tail`.

| Option | Why not, or why |
| --- | --- |
| Date a break by when it is noticed | The first false alarms, and an early drop still passes if the reader wakes near a kill. |
| Wake the reader before each kill | No peer would die with a reader behind, which changes the workload. |
| Ask the reader's own socket | The peer's close waits behind the unread data. |
| Stop the peer, list its open sockets, then kill it (chosen) | Exact, and needs no allowance of time. `tail` has no such socket, so nothing excuses it. |

With that, no other window has to excuse a stream's end: it used to pass in any stall, freeze or cut.

### What else passed

36 planted faults kept every promise under the old checker. They are in `check_test.go`. The widest:

| What passed | Now |
| --- | --- |
| Any delay in an acknowledged post, if its sender went away within 5 s | The sender's absence ends where anyone knows that the post is saved. |
| A stale answer, a reset or a new epoch at any time between a backup and its restore | The new epoch counts from the restore's outage. |
| A refused post that was delivered, if its retry came within 1 s | A sighting before the retry breaks `refused-never-saved`. |
| A post that an unknown attempt had saved was timed from the next attempt | From the one that saved it. |
| `expired` in place of a late message, or one that moved a reader back | `on-time`, `exactly-once` |
| A call that touched an absence could take any time, and so could any read that succeeded | The limit starts again at the window's end. |
| An answer that was cut short could begin anywhere | It must begin in the right place. |
| A subscriber that stayed `stale` for ever met every later `status` check | It must be told of the end. |

Two more lay in the rig. An ack could name a frozen bridge, or one with a stuck disk. And the sender of 20 posts a second in `throttled`
was marked as a flooder, so it could have been refused throughout.

One tightening was wrong at first. Timing posts from when a subscriber asked, instead of from `ready`, took in a post that it had
started after, and that a reset to the start brought 18 s later. Such a post now counts as coming again.

### New scenarios

| Scenario | At first, with seed 46 | After the product's mend |
| --- | --- | --- |
| `all-emptied` | `one-message` 450 times | Held, with seed 48 |
| `unforced-older` | `one-message` 1,685 times | Held, with seed 48 |
| `two-emptied`, `moves` | Held | Held, with seed 49 |
| `old-disks` | Not run | Held, with seed 48 |
| `offline-grants` | 63,924 late deliveries, where a call to the backend hung | Held, with seeds 46 and 50 |

`retention` failed with seed 46, by the old checker too: a Go read ended unavailable because a prune overtook it.
Every scenario has since held under the new checker, with one or more of seeds 46 to 50, or seed 1 for `quick`. The machine was
shared, and no delivery was late. That `retention` held with seeds 48 and 50 proves no mend, since its fault needs a coincidence.

## Eight machines, with the witness and an overload

Three runs at each of two commits, each on a new network: the faults of the manual, a run of power cuts, and an overload.

| Run | Commit, seeds | Deliveries | Slowest timed | Verdict |
| --- | --- | --- | --- | --- |
| The manual's faults | 9c1ba98, 87 to 89 | 5.1 million | 1.86 s | Held |
| | 2d8e126, 97 to 99 | 5.3 million | 2.81 s | Held |
| Power cuts | 9c1ba98, 81 to 83 | 2.2 million | 1.41 s | `answered` 110 times, `available` 315. The auditor's script killed all bridges for 113 s, until after the loads' end. |
| | 2d8e126, 91 to 93 | 2.6 million | 1.41 s | Held |
| Overload | 9c1ba98, 84 to 86 | 1.5 million | 26.8 s | `on-time` 32,031 times, `available` 277, `answered` 1 |
| | 2d8e126, 94 to 96 | 1.6 million | 28.6 s | `on-time` 36,939 times, `available` 285, `answered` 6 |

No run lost, repeated or reordered a message. At each commit all bridges lost power 14 times under load, and 3 times at their first
start, and no shard waited for an operator. At 9c1ba98 the script started three of five emptied bridges before the killed one had let
go of its port, so those three stayed down until the next power cut.

The overload offered 9,600 posts of 1 KB a second to disks capped at 4 MiB/s, which saved 8% of them. One leader was frozen, and one killed.

| Finding | 9c1ba98 | 2d8e126 | Cause |
| --- | --- | --- | --- |
| Flooders' sends saved after 5 s | 1,025, at most 11.3 s | None, at most 3.6 s | The stake lapsed while the home was silent, and one peer put 1,030 posts in doubt. Mended in 2d8e126. One run each, so the unit test is the proof. |
| Late deliveries from polite Go senders | 67, at most 7.5 s | 79, at most 5.1 s | At 2d8e126 they were 2 s old at the freeze, and then had no leader for 2.4 s. Why they were that old is not known. |
| Refusals after the overload | For 13 s | For 17 s | By reading only: the ceiling creeps up, and each refusal puts off its lifting. |
| A phone's post delivered after | 26.8 s | 28.6 s | Not traced. It retries by itself, so the checker times it from the first call. |
| The killed bridge had not started after | 21 s | 21 s | Not traced. It started once the cap was lifted. |

## Seed 52

At 2d8e126 all 47 scenarios held in one run: 558,692 posts and 13.1 million deliveries. No check changed. The slowest delivery
took 3.92 s in `overload-faults`, 3.85 s in `far` and 2.40 s in `overload`.

| Finding | Found by |
| --- | --- |
| A peer with sends in over four channels of a home stayed 2 s longer with a frozen primary, as if its standby were silent too, also when it had none. Just back from a long cut, its acks took up to 3.34 s over 2 ms round trips and 5.44 s over 300 ms. Counting only a standby that is there, as 32959cd does, gave 1.06 and 3.35 s. No scenario fails a bridge so soon after a return. | Reading 3872216, then a test on virtual time |
| The TypeScript reads on real bridges had lost their limit of 2.5 s to a model, whose outages are written by hand. They got 5 s, as the Go test did, which was still looser. Both have their 2.5 s back. | Reading |

## Seed 53

At 3d1f735 all 47 scenarios held in one run: 560,277 posts and 13.1 million deliveries. No check changed. The slowest delivery
took 4.62 s in `returns-far`, 4.24 s in `far`, 3.13 s in `overload-faults` and 2.40 s in `overload`.

| Finding at that commit | Found by |
| --- | --- |
| A new leader forgets that subscribers caused the strain, and takes the ceiling's quick rise. From 419 the ceiling reached 1,586 in 2 s, and 488 without an election. | Reading 0f79557, then a test of the gate |
| The quick rise needs sends to wait under 50 ms, the round trip between bridges included. A channel of 100 posts a second was refused for 2.2 s where they wait 49 ms, and for 15.9 s at 60 ms. | The same |
| Sending entries once a tick also holds back the repair of a lost append. With one seat down and 1 ms links, that ack took at most 106 ms, where it had taken 12. With 5% of messages lost, the slowest took 555 ms, where it had taken 216. Reads, sends and handovers after a thaw or a restart were no slower. | The group simulator before and after 3d1f735: 40 seeds each at 1, 20 and 150 ms |

On 8 real machines at 3d1f735, the documented faults held every promise over 5.0 million deliveries (seeds 101 to 103; the slowest 1.59 s). The
overload run (104 to 106) still broke `on-time`, and nothing else. Two Go posts took 5.02 s. Phones' posts took up to 39.6 s, where they had taken 28.6 at
2d8e126, all the slowest in one channel; that was not traced. Refusals outlasted the overload by 4.3 s, where they had by 17.6.

## A phone's waits, read a second time

3b3a5f2 restarts a phone's 5 s at the end of a wait that its app was told of. The old check was wrong for a refused post: it timed a
phone from its first call, and a Go sender from its last refusal. It was right about the run at 3d1f735, where the client held most posts
back without a word, and that record still fails, 38,657 times. Without its notices the run below would fail too, 22,137 times.

The new check was looser for a phone in three ways. Five planted faults passed it:

| What passed | Now |
| --- | --- |
| A phone said `waiting` once, and tried nothing until 5 s after the overload. The audit repeats a Go send after its hint, so there each wait needs a new refusal. | A wait counts only while the phone takes up one of the channel's waiting posts within 5 s of each hint's end. |
| A bridge refused a phone with no overload, or a light one beside a single flooder. Only lateness would have shown it. | It breaks `available`, as a Go refusal does. `phones-flooded` puts phones beside floods. |
| A phone's wait covered for a Go peer that had taken its post over. | It does not. |

One tightening was wrong at first. It forbade any `waiting` for an overload where there was none, and `returns-far` broke it 4 times with seed 1. Those posts had stood
in the client's own line for 1 s and three round trips, as its manual says they may, and were saved after 2.9 s. Such a wait is allowed, and moves no clock.

The 100 ms by which a message's time may precede a wait's end stays. On real machines, 1,309 of 1,316 waits ended at most 1 ms after that time,
and the other seven 0.2 to 12 s after it, which the check does not credit. A Go sender gets 1 s.

On 8 real machines at dd09462, the overload with seeds 104 to 106 held every promise under both versions, over 1.09 million deliveries. The slowest took
3.52 s. Phones held 1,084 posts, for 5.2 s at the median and 14.2 s at most; nearly all were in or behind a burst of 100. From first call to delivery, refusals included,
a single post took up to 11.4 s from a phone and 6.5 s from a Go peer. The killed bridge started only when its cap was lifted, after 20 s.

## Rollbacks of whole hosts

The checker takes a rollback for a force, and counts it into a message's epoch by the message's time. So every check of a restore applies.

| Finding at dd09462, with seed 1 | Cause |
| --- | --- |
| Go and HTTP readers got lost messages after their `reset`, or behind new ones, and then a second `reset`: 21 breaches in `rollbacks`, 5 in `rollbacks-fed`. | A subscription that the home had placed went on from the peer's live window, by `seq` alone, before that window had started afresh. The old checker saw only the second reset, so it now looks for the message too. |
| A phone that had been dead for 21 s got 252 messages late, by about 0.1 s at most. | It took 2 s to start and connect, and 3.1 s for about 5,000 messages. |
| A phone's post came after later ones from the user's other devices, 7 times. | The scenario's first draft killed phones just after acks that the rollback then undid. They sent those posts again, which is allowed. It now kills them once the hosts are down. |

That first draft also ran three scenarios on six cores, and all three were late, by up to 68 s.

## Seed 54

At 164b342, 50 of 51 scenarios held in one run: 688,465 posts and 14.8 million deliveries in all. The slowest timed delivery took 3.94 s in `far`,
3.63 s in `returns-far` and 3.06 s in `capped-disks`, where phones held 614 posts for up to 16.2 s. With the stale window mended, `rollbacks` and
`rollbacks-fed` held over 1,123 resets, and their slowest delivery took 1.95 s.

`full-disks` broke `on-time` 32 times: two posts took 10.02 s. Both went through `shardline send` in the last 5 s of the stall. The bridges refuse
with a hint of 10 s there, and the command waits and repeats by itself, so the record shows no refusal. A Go sender that was refused at the same moment
took as long, and passed. Other scenarios with refusals leave that command out for this reason.

No real machines could be had for this commit. The last runs on them are the overload at dd09462 and the manual's faults at 3d1f735.

The product was mended and the scenario left alone: the hint for a full disk is now 2 s, so a post that is refused just before space is freed is still on time.

With the same seed at 52262ec, `full-disks` and the other 38 scenarios without phones held. All 12 with phones broke, on the audit's own side: a receipt had
gained a `time`, which its driver passed on and could not parse. With the driver mended (cb828ac) and the product the same, those held too. That is 15.0 million
deliveries in all, and the slowest timed one took 3.99 s, in `far`.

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
