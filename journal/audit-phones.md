# Auditing the TypeScript client

**Decision.** The audit drives the real client over pipes, and nobody repeats a dead phone's post. For a time its clock began again after a reported wait.
Since [seed 57](audit-backlogs.md) a post is timed from its first send.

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
