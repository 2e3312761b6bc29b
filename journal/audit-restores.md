# What a restore may bring back

**Decision.** A restore never saves a refused send. It may save one that failed for its key, after a reset. A rollback of whole hosts is judged as a force.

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

## Rollbacks of whole hosts

The checker takes a rollback for a force, and counts it into a message's epoch by the message's time. So every check of a restore applies.

| Finding at dd09462, with seed 1 | Cause |
| --- | --- |
| Go and HTTP readers got lost messages after their `reset`, or behind new ones, and then a second `reset`: 21 breaches in `rollbacks`, 5 in `rollbacks-fed`. | A subscription that the home had placed went on from the peer's live window, by `seq` alone, before that window had started afresh. The old checker saw only the second reset, so it now looks for the message too. |
| A phone that had been dead for 21 s got 252 messages late, by about 0.1 s at most. | It took 2 s to start and connect, and 3.1 s for about 5,000 messages. |
| A phone's post came after later ones from the user's other devices, 7 times. | The scenario's first draft killed phones just after acks that the rollback then undid. They sent those posts again, which is allowed. It now kills them once the hosts are down. |

That first draft also ran three scenarios on six cores, and all three were late, by up to 68 s.
