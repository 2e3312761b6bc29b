# A new seed for each audit

**Decision.** Most faults need a coincidence, so each audit takes a new seed, and the proof of a mend is the unit test beside it. These are the findings, in order.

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

## Seeds 402 to 406

These ran on 32 shared cores, with a load average of 12 to 139. At 820dcb6, seed 402 held in 50 scenarios and broke four. Five new scenarios broke two more ways.

| Broke | Cause | Change |
| --- | --- | --- |
| `tails-restored`: a tail skipped messages | After an older and then a newer backup, it was reset to the end of an epoch that it had left earlier. | An epoch that the shard never had takes the tail to the shard's start. |
| `replace-stall`: `caught_up` at #0 | The span of a start as of an earlier time lowered the target. | The head stays the target. Always taking the latest head failed the test of a resumed screenful. |
| `tails-*`: more than the newest | The peer's window served them, and no catch-up was made. | The window is passed over where it holds too many. |
| `returns`: a phone's posts took 26 s | `FileStorage` changed its head with one read for each entry, while every write waited. A busier client has longer turns of the event loop. | Reads of 1 MiB. 8,000 entries took 0.9 s and now 0.14; with turns of 1 ms, 8.8 s and now 0.12. |
| `force-alive`: two peers were away for 7 and 10 s | The times fit the rest after a try of the third seat, which also bound a peer whose two bridges were silent. | One rest may be owed. Allowing that for staleness too cost a needless dial. |
| `refills`: 98 refusals | Its one stocking user was over the new limit on a user's bytes. | The scenario lifts that limit. |

Late phones had been put down to the machine's load. The clue was that one phone at a time stood still, in sends and deliveries at once.

With seed 404 at 6aabb31 and a load of about 120, `tails-restored` and `tails-rolled-back` were late by about 0.2 s, which was not traced.
With the same product, seeds 405 and 406 then held in all 59 scenarios between them.

## Seed 501

At 7e24bcf, `far` failed `available`: a stream that began 0.5 s before a bridge froze was told, 3.9 s later, that two channels were stalled. They were only electing, and nothing was missed.
A call gave its other channels 1.5 s and four round trips after the first answer, and counted on the bridge having waited 2.5 s before that. By the times, this answer came after about 1.2 s.
The first mend counted the 2.5 s from the call's start. That copied the bridge's constant into the peer, left TypeScript out, and made a home that had been stalled for minutes hold up a call for 3.7 s.
Only the bridge knows how long a home has been silent, so its problem now says for how much longer that may be an election, and both clients add that. The stalled home costs under 1.6 s again.
One that stalls just as the call begins costs a little more than before, by arithmetic 6.7 s for 5.2 over 300 ms round trips, since the bridge counts silence from when a word was due.

A frozen leader alone did not force the fault: in 28 timings over 300 ms the slowest call took 3.9 s, against a limit of 4.2. The test holds up the first votes, so that the election takes two rounds.

## Seeds 601 and 602

No run lost, repeated or reordered a message. Each scenario had three or four cores, where it asks for six.

| commit | seed | held | failed | deliveries | slowest |
| --- | --- | --- | --- | --- | --- |
| 5a688c0 | 601 | 57 | `returns-far`, `phones-flooded` | 18.1 million | 10.0 s |
| 05c9350 | 602 | 58 | `offline-grants`, `phones`, `phones-flooded` | 19.2 million | 6.0 s |
| e538544 | 602 | 9, on cuts and absences | `returns-far` | 4.8 million | 5.4 s |

| Finding | Cause | Change |
| --- | --- | --- |
| No scenario came near the budget of all channels, or starved a bridge. | | `surges` and `stutters`. The first found [two faults](surges.md#where-it-failed-open). |
| 601: phones were late, while builds shared their cores. Alone on seven, both held, with 0.2.0's client too. | Probably the next row, and the builds. | |
| `throttled`, seed 502, on six cores: 10.4 s | The recorder compressed under one lock, and about 50 readers queued for it. | It compresses in the background: 2.6 s. |
| `offline-grants`: `connected` for 53 ms during a lapse | Frames that the cut had held up, from a bridge that had hung up since. | A Go peer waits for a recent beat. TypeScript is unchanged. |
| 602: phones were up to 1 s late, after a suspension and in a flood of large posts. | Only the phones lagged: one caught up at about 1,000 messages a second. Both fell in the same two seconds on the same cores, so processor time is the guess. | None. |
| `returns-far`: one post took 5.4 s. | By its times, the repeat of a send that had ended unknown waited for its own last attempt to lapse. | None. Passing that attempt is safe only if no earlier send was given up with it. |

## On 0.4.0 and 0.5.0

| commit | seed | result |
| --- | --- | --- |
| e781423 | 701 | All 61 held, with 20.0 million deliveries. |
| Builds between 5f54d07 and 74aeb85, on four cores | 1 and 2 | `surges` failed three times, by up to 28 s, and led to [fixes](bugs/surges-neighbours-pay-for-doubts-and-large-posts.md). `phones-flooded` was late, as it is at 73bdb78 on those cores. |
| About 7d8e37e, on four cores of a loaded machine | 2 | `rollbacks-fed` and `phones-stalled` were late, and `storm` and `rollbacks` while they shared cores. None was traced. |
| 1157bd7, on six cores each | 2 | Twelve held, with 3.9 million deliveries. They include `surges`, `phones-flooded`, `rollbacks-fed` and `phones-stalled`. |

## On 0.6.0

| commit | seed | result |
| --- | --- | --- |
| a474a87, on six cores | 901 | The first 31 scenarios held. The run was then stopped for its cores. |
| 01e3623, on six cores each | 902 | Of the other 30, `doubts` failed and 29 held. |
| 83eaaa3 | 902 | `doubts`, `force`, `force-alive`, `mishaps` and `procedures` held. |

`doubts` signs a force to an old disk while every bridge is down. Since 0.5.0 such a force waits if a seat has a later copy, until the operator gives that up with `--empty`, and the scenario had not been played since.
So its shards stalled, rightly. Its command now has `--empty`, as its restore always had. Its checks, timing and seed are unchanged.

## On 0.7.0

A model-run tester played every scenario with seed 1101, on a busy machine and on several builds. At first three or four shared four cores.

| commit | posts a second | result |
| --- | --- | --- |
| ee3b28b | 200 | Five held. `procedures` was late, and `replace` ran out of time for its last reads. |
| 78e8874 | 100 | Eighteen held. Phones were late in `rollbacks` and `rollbacks-fed`, and the first also broke `sender-order`. |
| About 1235c34 | 60 | Twenty held. `phones` was late. |
| Up to 2b96740, alone on four cores | As before | Those five held with the same seed. |
| About 2b96740, two at a time on seven cores | 200 | Twelve held. `interrupted` broke `reset`, and did so in two more runs. |

| Finding | Cause | Change |
| --- | --- | --- |
| `two-down`, seed 1: 7.1 s | [Dials spent on a dead seat](two-events.md#dials-spent-on-a-dead-seat). | One dial goes ahead of the budget: 2.9 s. |
| `rollbacks`: a phone's post was saved after a later one. | The load's fault. A rival payload was queued on a dead phone, the rollback freed its key, and the lane went on from another device. | The lane stays on its phone, as it does for any other queued post. |
| `interrupted`: an epoch that nobody had forced. | The scenario's fault. It forces four times and noted one force, and a force that was cut short had given a message a new ID. | It notes all four, each as growing from the last. |
| `interrupted`: a query after another shard's ID was reset to its channel's start. | A backup cannot show that the epoch of a force which was cut short never ran, since it may have been restored again afterwards. So the shard assumes that the reader has had that epoch. Nothing is lost or skipped. | **None, and the check is as strict as before.** If each restore had an ID that the force named, the next force could tell. It is [an open bug](bugs/restore-repeated-force-resets-too-far.md). |

## On 0.8.0

A model-run tester played 52 scenarios at 60 posts a second. Three to six ran at once on four to seven cores, beside other tests.
It left out `floods`, `overload`, `overload-faults`, `capped-disks`, `surges`, `stutters`, `throttled`, `phones-flooded`, `grants`, `purges` and `quick`.

| commit | seed | result |
| --- | --- | --- |
| 14b5e801 | 8211 | Six held. `far` broke `watch`. |
| 17822ac6 | 8212 | Twenty-four held, with `interrupted`. `returns-far`, `wrong-backup` and `tails-restored` broke `watch`. |
| a5715ac9 | 8213 | Twelve held. |
| a5715ac9 | 8214 | Four held. Phones were late in `healing` and `healing-full`. |

| Finding | Cause | Change |
| --- | --- | --- |
| `far` and `returns-far`: one head each came 5.17 and 5.002 s after its send, which was 4.3 and 1.5 s after its ack. | A head waits for a heartbeat, on top of an election or a slow send. In `far` the watcher may also have just changed its bridge, which is not confirmed. | **None.** The audit times a head from the send, and the manual from the saving. |
| `wrong-backup` and `tails-restored`: heads between two restores. | [The checker's fault](audit-excuses.md#a-head-between-two-restores). | Both records hold under the mended checker. |
| `healing` and `healing-full`: phones got the first posts after up to 8.3 s. Those were sent before any fault. | Probably the full processors, since both fleets started beside other scenarios and seven upgrades. | None. On less busy cores, with the same seed, the slowest deliveries took 0.4 and 0.8 s. |
| In another recorded load, at 56be2be7 over 300 ms round trips, one of 2,832 reads failed under one fault. A leader was deaf for 1.9 s, and a TypeScript call for heads gave up on its shard after 7 s. | The shard had two elections in 3 s. By reading, the call's wait for its last channels allows for one. | **None.** This breaks promise 13, and was not tried on 0.7.0. |

## The red runs of 0.8.0, traced

| Run | Cause, from its record | Change |
| --- | --- | --- |
| `far`, seed 8211 | By the heads that it got, the watcher changed its bridge just before the heartbeat that would have told the head. Another bridge froze at that moment, and the new one told nothing of a channel until its home had a quorum again. | A watcher that comes from another bridge gets any later head as soon as a seat has sent it. `TestAWatcherThatChangesItsBridgeInAnElectionGetsTheHeadThatItWasOwed` failed first. |
| `returns-far`, seed 8212 | The sender was coming back from a cut, and its post was stamped after 2.75 s. Subscribers had it 0.6 s later, and the head then waited a whole heartbeat. | **None.** The head came 2.25 s after the saving, as promised, so the audit's stricter 5 s from the send can still be missed. |
| The read that failed | [One fault can cause two elections](bugs/read-fails-in-two-elections.md). | A bridge allows a distant home the time for both. |

A watcher's bridge cannot see that a send was slow. Two designs were weighed for that, and not built. The send's age could travel through the log and the feeds, but then any sender could cost every watcher an extra write.
Or heads could go twice in each heartbeat, but packets to phones are what full bridges lack, and doing it only on idle ones would mend the audit and no real network.

`grants` held with seed 9301, on which it had failed before f4ec2067: 22,531 posts, and at most 2.7 s.
After the changes, `far` and `returns-far` held with their old seeds, once each, at 60 posts a second on three cores. The second had missed by only 2 ms, so its pass proves little.

## Seed 9411

At f27b62e6, with 120 posts a second and two scenarios at once on ten cores, these all held: `force`, `force-alive`, `refills`, `retention`, `restore`, `wrong-backup`, `disks`, `old-disks`, `two-emptied`, `power`,
`rollbacks`, `purges`, `tails-forced`, `phones`, `storm`, `returns`, `cuts`, `mixed`, `healing` and `overload`.

## Seed 41977

At a2cd9f9a, with 120 posts a second and four cores for each scenario, 62 of the 63 held. `phones-operated` broke no promise, but stopped because [a `replace` took over a minute](bugs/replace-waits-for-a-purges-rest.md).
