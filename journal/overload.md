# Overload: refusing in time

This design has been replaced by [one queue](one-queue.md). Figures are from one shared 32-core machine, with its load average beside them. Most are single runs.

## The problem

| run | what went wrong |
| --- | --- |
| `audit run overload`: 24 MB/s offered to disks that take 5 (load 64) | 7,897 sends ended unknown. Polite posts took up to 5.6 s. |
| `one-channel --rate 12800 --unlimited`, 500 peers (load 24 to 130) | 4.5M of 96M deliveries late, up to 15.6 s. |
| `saving --rate 60000 --unlimited` | Acks of 6 to 17 s. |

A post can wait in four places: the outbox, the bridge's signature queue, the leader's log and a subscriber's catch-up.
Each hid the next: mending one moved the wait on.

## The outbox

It halved its window after any answer of over 1 s, down to one post at a time, and kept the rest until they ended unknown.
It took slow disks for a queue too. Now slowness must last 0.5 s to count, since a stall's answers come all at once, and
then sends over 1 s old with no open attempt are refused. The unknowns went to 0, and the flood reached the disks: 6.5 s.

A send cannot be refused while an attempt is open. One lost with a link stayed open for good, my best guess for 862 unknowns
in one run, so the leader's refusal now names committed group time. The leader's own clock would not do: a deposed leader
would vouch for a send that its successor had saved.

How long to hold back a hedge took several tries. At 3 s, hedges piled up behind slow answers, and the crowd test saved
nothing. At 6 s, a lost attempt and a refusal made a post take 6.0 s, in the audit's `floods`. It is now 1.5 s,
which became safe with the scouts below, and nothing for an attempt that is lost.

## The bridge's queue

Refusals came 3 to 6 s after the attempt. Refusing all of a link's overdue sends in one turn at the lock, with the longer
hold above, took the `saving` ack p99 from 8.1 s to 2.8 s. The saved rate during that overload fell, from 15,500 to between
11,000 and 13,500 a second (load 55 to 100), probably because the lab signs and sends each refused post again.

## The leader

Forecasting from the drain rate of a long queue came too late: with a disk that syncs all that waits, each sync is several
times the last, and so are the samples. The gate now compares the queue with what was saved in the last second.

That left a cycle. Under 2 MiB the delay was ignored, so the ceiling rose sevenfold a second and let the flood back in.
Counting any 1 s wait soon after a strain, a lower floor for users and a slower rise gave maxima of 2.3 to 3.4 s on three seeds.

A wrong guess: to relieve a stuck leader, I first handed over to any follower that had synced the whole log. With every disk
overloaded that moved the lead five times in 10 s. A follower now says whether it has had a slow write in the last 2 s.

## Subscribers

With the senders mended, `one-channel` was worse: 52M late. Counting each second at one bridge showed why.

| sign | during the overload |
| --- | --- |
| Beats' lateness, the old measure | 15 ms at most |
| Peers that pulled | up to 60% for 4 s, then under 20% |
| Peers reading history | nearly all, throughout |

I had drafted a measure from pulls, which would have missed it: the 2 MiB window holds 150 ms of that channel, so a peer
that slips goes straight to history. The measure counts both, for each channel, and goes only to that channel's home.

With a ceiling that rose ever faster, the second wave overshot (6.2 s). Returning to a third of the load and creeping up held.

Then pacing of pages for reconnect storms arrived, and held those same readers to 24 MB/s a bridge: 20 s late. Lifting it
only while most members were behind left a minority 34 s late. It is now lifted while any four chase a busy channel.

## Twice what the bridges can save

Accepted posts still took up to 8.9 s. On eight cores, `saving --rate 60000` was worse: 24 million refusals for 1.2 million posts,
6,100 saved a second, and the peers used 6.9 of the cores, mostly to sign posts that their own outbox then refused. Logging every
attempt of the slowest sends gave one cause after another.

| seen | mended by |
| --- | --- |
| Refused posts came back after 2 s, however many there were | Hints that queue behind each other, and a refusal before the signature |
| Every event scanned every lane, and the newest lanes got the room first | A heap, and turns |
| Five to seven copies of a post before its first answer | Repeated hedges are spaced by the number of lanes |
| A leader refusing 25,000 a second saved a third of what it could | It asks for a pause, and the peer refuses for it |
| One slow home among three quick ones never counted as congestion | The pause marks that home |
| Attempts expired in the 32 MiB before admission | 4 MiB, once the oldest has waited 250 ms |
| A send in doubt could be refused only through a new attempt, which was often saved, late | An attempt that only asks |

A wrong step: I first capped the hints at 10 s. The backlog then came back in waves 10 s apart, each of which found the windows wide
open again. Hints now wrap round to 5 s, and a window stays narrow while refused posts are due back.

An ack of 177 s in the first run was the lab's mistake: it timed a post that it had itself held back behind refused ones.
a9fa14b restarted such a post's clock, and with it 60,000 posts a second on 8 cores gave slowest acks of 2.8, 2.8 and 3.7 s and 20,000
saved a second. The audit judged that clock looser than the old one, so it was taken back; the table below was measured with it. On the old
clock, three runs at 4525f26 gave 8.7, 10 and 58 s, and 8,200 to 11,700 a second. Three that shared one disk gave 35 to 57 s. The lab now
hands such a post to the product: see [lab](lab.md).

Three alternating runs of `saving --rate 30000 --duration 10s --unlimited --peers-per-process 10`, the bridges pinned to three cores
and the peers to five, on a machine that others used too. The rate is over the whole run, until the last refused post is saved.

| | slowest ack | saved a second | refusals |
| --- | --- | --- | --- |
| 09c9e4e | 7.3, 7.1, 8.2 s | 8,100, 10,700, 8,100 | 944,000, 468,000, 859,000 |
| 5329090 | 3.6, 2.9, 2.8 s | 13,100, 13,400, 13,200 | 364,000, 387,000, 491,000 |

With 60,000 a second and all on the same eight cores, which save about 27,000, the slowest acks were 2.8, 2.8 and 3.7 s, at 19,600 to 20,000
saved a second.

## Sends in doubt

Tracing at 60,000 a second, with 200 peer processes and four bridges on eight cores, gave these causes. Peers took 5.2 of the cores. Every slow
post that I sampled had spent its time inside the product. The lab's holds of up to 58 s did not recur, nor did rates under 13,900 a second.
The same binary gave 14,000 to 21,600 as the machine's load changed, which is my best guess for the 8,200.

| seen | mended by |
| --- | --- |
| Nearly every post had a lane of its own, and all hedged on both links in the first second | Four scouts for each home. The rest wait for an answer to a later attempt, and then use the link that brought it. |
| A send that was saved waited 5.4 s for its ack, since full queues refused the question | An attempt says that it is in doubt, and passes them, within a ration |
| After a leader's death, its lost attempts were taken for queued, for up to 6 s | An answer with a new term marks the earlier attempts as lost |
| Up to 2.4 s before admission, looking up keys of sends that were then refused | The stale front of a long queue is refused unseen |
| With a bridge dead, peers offered 60,000 to 100,000 attempts a second to the others' signature queues | That refusal asks for a pause too, and a peer with much in doubt refuses new sends |

What failed:

- Holding a link's turn at the check until it had the bridge's lock, to measure that wait too. With a bridge killed, one run gave 10.2 s. I took
  it back along with other changes, so its share is not known.
- Taking every attempt that named an older term for lost. It copied sends that were already queued for the new leader: 56,000 in one second.
- Counting excused attempts in a channel's load. A sender that always claimed doubt got its quiet neighbours refused.

Alternating runs on seeds 81 to 83, which I had not tuned to (load 50 to 320, much of it the run's own). The kills are at 2, 5 and 8 s. The
old commit has the lab's old hold. No run had an unknown.

| | slowest ack | p99 | saved a second |
| --- | --- | --- | --- |
| 3ce8e05 | 3.0, 5.8, 4.5 s | 2.1, 2.2, 2.1 s | 17,500, 14,500, 16,700 |
| bd7998f | 3.0, 3.0, 3.2 s | 1.9, 1.9, 2.2 s | 15,900, 16,900, 17,400 |
| 3ce8e05, a bridge killed | 9.3, 8.9, 10.6 s | 4.1, 6.6, 6.8 s | 18,200, 16,400, 17,600 |
| bd7998f, a bridge killed | 5.7, 5.2, 4.8 s | 2.4, 2.5, 2.4 s | 17,400, 17,900, 15,600 |

Ordinary saving on those cores is as fast as before: 46,600 to 48,100 a second flat out against 45,700 to 47,900, and at 3,000 a second
a p99 of 6.3 to 7.3 ms against 4.9 to 7.1.

## On a slower machine

The figures above did not carry over. On another guest, which nothing else used, two such runs played at once on eight cores each and one disk,
one of them with a bridge killed at 5 s. Seeds 91 to 93, old and new alternately; the old commit has the lab's old hold, and its first pair
had not ended after 110 s.

| | slowest ack | p99 | unknowns | saved a second |
| --- | --- | --- | --- | --- |
| 7a14f4d | 55, 69 s | 4.3, 3.1 s | 294, 2,558 | 8,600, 7,800 |
| 4ef99d9 | 9.3, 10.4, 10.2 s | 7.2, 8.7, 5.8 s | 0 | 8,700, 9,100, 8,900 |
| 7a14f4d, a bridge killed | 49, 46 s | 10.5, 4.6 s | 36,412, 7,081 | 11,000, 10,900 |
| 4ef99d9, a bridge killed | 9.9, 7.8, 10.6 s | 6.7, 4.3, 8.7 s | 0 | 10,100, 10,700, 10,700 |

Without a kill the p99 was worse than before. That machine was not traced; four and five cores of another stood in for it.

## Starved bridges

On four cores the same run collapsed: 810,000 unknowns, and acks of up to 141 s. The 200 peer processes took 3.8 cores and left the bridges 0.3.
Stamping each attempt at every stage gave these causes.

| seen | mended by |
| --- | --- |
| Checked sends waited 2 to 4 s for the bridge's lock, one link at a time, and acks up to 4 s | Jobs that wait share one turn at the lock |
| Refusals came 5 to 10 s late, at the link's next turn, and only after 2,500 checks | A sweep every 100 ms, which counts the sends that wait too |
| A link's sends lay 1.6 s in the socket, probably behind a `Ping` or `Promote` in the crowd's line | Those two share the turn |
| Peers went on sending to a home that had answered nothing: 100,000 attempts in the first 2 s | New sends wait for the scouts |
| Beats ran late, so up to half the peers moved, which put all their attempts in doubt | Up to 2 s more for a primary while the standby saves nothing either |
| Attempts that died with a leader were repeated 1.1 s after the election, and those behind them 2.6 s | The bridge answers them as unknown; none waits for room |
| A repeat overtook its first attempt's refusal, and was saved late | It only asks, unless the first is known to be lost |
| A question to a new leader, which cannot vouch, cost up to 0.9 s | None is asked after a sign that the leader is gone |

Telling peers of a new term would have needed a new frame, and a broadcast for every election. An answer of unknown needs neither.

What I tried and left out, on five cores with a kill. These runs were cut off after 16 s, and their noise is as large as their differences.

| tried | slowest ack |
| --- | --- |
| The stake bounded only after a pause, with a rule on bytes in doubt, and shedding at 0.5 s | 5.3, 2.3, 3.7, 4.6 s |
| The same, with new sends parked once an attempt is 650 ms old | 4.3, 4.7, 4.6, 3.8 s |
| The stake bounded while the window is narrowed too, no rule on doubt, shedding at 0.5 s | 5.1, 3.4, 3.0, 3.7 s |
| The same, shedding at 1 s: kept | 3.8, 4.3, 3.5, 3.2 s |

Extra beats for a peer that keeps sending did not stop the moves.

Whole runs on seeds 101 to 103, old and new alternately, at load 40 to 105. The old commit, 39726ab, already has the stake.

| | slowest ack | p99 | saved a second |
| --- | --- | --- | --- |
| Old, 8 cores | 7.2, 3.4, 2.8 s | 4.5, 2.4, 2.0 s | 10,700, 14,200, 13,300 |
| New | 3.4, 2.4, 2.8 s | 2.1, 1.8, 1.9 s | 13,700, 13,400, 15,600 |
| Old, 8 cores, a bridge killed | 2.9, 4.5, 4.1 s | 1.9, 2.8, 3.1 s | 14,300, 12,700, 13,300 |
| New | 3.2, 2.8, 3.6 s | 2.0, 2.1, 2.5 s | 15,700, 14,000, 14,200 |
| Old, 5 cores, a bridge killed (seed 101) | 99 s, with 115,000 unknowns | 11.8 s | 5,900 |
| New (101, 102) | 4.8, 5.7 s | 3.0, 3.3 s | 4,900, 5,400 |
| New, 5 cores, no kill (103) | 7.0 s | 3.7 s | 4,500 |

No new run had an unknown. With 4,096 posts in flight on eight cores, six pairs gave 28,000 to 38,400 a second before and 28,900 to 36,900 after,
with means of 33,400 and 33,200. At 3,000 a second the p99 was 7.9, 11.2 and 11.7 ms before, and 10.9, 11.1 and 12.9 after.

## Shedding the leader's queue in one place

The leader's queue is shed as sends arrive, at 4 MiB once the oldest has waited 250 ms, and again at its stale front. I tried the second alone, at 60,000 posts a second on ten cores.
Three alternating runs saved as many, but the ack p99 was 1.57, 1.28 and 1.44 s against 1.34, 1.15 and 1.11, with more refusals in each. Both stay.

## Left open

- A swamped channel is found only once most members are behind, and its rate then swings widely.
- On five cores, where the peers leave the bridges one, a few acks still take over 5 s. In traced runs they had spent up to 3 s inside a leader,
  or belonged to the first wave. On four cores the slowest took 4 to 10 s, before the last changes.
- A peer's first attempts name no term, so no leader can vouch for them, and they are repeated where later ones only ask.
- The bridge's round of beats takes one slot a tick, so it falls behind when ticks are late.
- If answers are all equally slow and nothing is refused, the sends that waited for the first of them take twice as long, once.
- A send in doubt across an election cannot be refused, and the map's rates still bind it. Under limits far below its sender's backlog it is
  saved late, or ends unknown.
- A handover answers the sends in the log as unknown, and the outbox has to ask again.

## The slower machine again

The pair of runs from [above](#on-a-slower-machine), with ten peers a process, on seeds 111 to 113, old and new alternately.

| | slowest ack | p99 | saved a second |
| --- | --- | --- | --- |
| 7b9cc5a | 20.6, 8.9, 8.2 s | 8.3, 4.9, 3.7 s | 10,900, 13,500, 14,400 |
| 2d8e126 | 3.6, 3.3, 3.7 s | 1.5, 1.6, 1.6 s | 17,000, 16,200, 15,700 |
| 7b9cc5a, a bridge killed | 13.3, 7.2, 8.0 s | 6.2, 3.6, 4.5 s | 13,000, 15,300, 17,400 |
| 2d8e126, a bridge killed | 2.1, 2.8, 3.0 s | 1.4, 1.3, 1.4 s | 18,200, 17,400, 17,400 |
