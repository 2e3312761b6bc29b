# A host of peers that falls behind and stays there

**Problem.** The slowest delivery of nearly every real run was on one host of peers that had lost processor time. In `commonhall` such a host was 164 s behind, and [never recovered](the-million.md).
[Resting](weak-hosts.md) helps only native peers, and only once. The aim was that a peer which is behind costs its host less, and never more.

**It now costs far less extra, and the 5 s are still missed.** A host that gets its time back mostly recovers within 10 s. One that stays well below its need cannot, since most of a phone's work is for messages that it must get.

## How it was measured

The rig had three bridges in three regions and two hosts of 600 peers. The load was the first 36 s of `commonhall`, with markers and typing, or the native peers' usual traffic.
`manyPhones` and `largeNetwork` were divided by ten, and audiences counted ten times, so that a small bridge writes as a full one does. From second 10, one host had a share of the time that it used in calm.

- A **spell** is 60% for 8 s, and then 110%. `--slow-peers spell` gives 140% afterwards, where the old code recovered too.
- A **lasting** shortage goes on to the end. A slowest delivery of 30 s or more then only reflects the length of the run.

A throwaway build counted the card's packets by kind, and the peers' frames. Seeds 1 to 3 are listed in order. Variants ran side by side on 32 cores. Much time was stolen from that machine in some runs, which all variants of a seed shared.

## Two loops

**The queue is the host's,** if packets are the larger cost (65 µs each). The real `million` looked like this. These are one host's counts for a second, at a lasting 85%, which it never recovered from.

| | calm | 10 to 15 s later |
| --- | --- | --- |
| Packets offered, each way | 2,100 | about 2,400, of which a third are dropped |
| Segments that TCP repeats and the card passes | 8 | 400 to 500 |
| New sends; their repeats | 85; 0 | 70; 200 to 220 |
| Pings of standbys | 0 to 20, and a burst every 24 s | 60 |
| Dials by peers that have a bridge; that have none | 4; 5 | 14 to 18; 23 to 26 |
| Peers that have left a living bridge | 0 | 179 of 600, in the whole run |

A client [already held its dials back](patient-dials.md#a-link-that-its-own-dials-keep-full) after a late word, unless it had a post to send. But behind a queue each post waits for seconds, so most peers soon have one.
Native peers also ended their rests together whenever the queue dipped, and then dialled 78 parents a second.

**The queue is Go's own line for a processor,** if computing is the larger cost. The real `commonhall` looked like this: a host with half of its time stolen resent 20 segments a second, as a sound one does.
Its 2,605 peers left a silent bridge 3,255 times, against 887 on a sound host, and made 5,000 urgent dials against 74.

| share of a phones' process on such a host | keeping up | behind |
| --- | --- | --- |
| Dials | 6% | 29% |
| Of those: probes for the network, before the backend had been asked for a grant | | 6 to 7% |
| Of those: senders that race two ports | | 10% |

**The lab is not part of either loop.** It repeats only what was refused or failed, after the hint or a pause. Its checks take about a tenth of a process. But it packs 870 peers into one, so they share a line and a collector, as no real devices do.

## What was kept

1. **A sender stays with its two bridges while the queue stands.** It stands when two words in a row are late by 0.2 s and a round trip. One late word still delays no sender, and neither does any queue if it has no standby.
2. **A late answer of the standby gives the primary its full 3.5 s.** When a queue fills at once, a peer loses its primary's next words and has heard no late one.
3. **A rest counts from the end of its queue,** so rests end a few at a time.
4. **A stalled send's repeats wait** for four times the standing queue, up to 3 s. Its first hedge leaves as soon as before. Writes to state also wait for the queue that their bridge announces.
5. **The first probe counts from the first call of the backend,** and a senders' port that has connected gets twice that time again for its handshake.
6. **Only as [a patch](starved-hosts-laps.patch): a peer's timer waits for up to six turns of Go's line for a processor,** while each takes 50 ms or more, and begins none after 3 s. A dial or an answer needs several turns, and the timer waits for one. It gains on real hosts, but the real-time tests have not been run with it on crowded cores.

TypeScript has 1, 2 and 4. It has no mesh, and dials in another way. A seat's notice overrides 1 and 2, so a process that keeps up leaves a frozen bridge as soon as before.
**The costs:** if both of a sender's paths break just after a standing queue, it is up to 10 s late, as other clients already were. And in a starved process 6 delays every timer, a failover's and a first dial's too.

Each row adds one change to the row above. The host's packets cost 65 µs.

| phones | a spell: slowest, s | of the posts from 10 s after it, s | late, in thousands | a lasting 80%: late, in thousands | peers that moved in the spell |
| --- | --- | --- | --- | --- | --- |
| Before | 35.6, 32.2, 30.2 | 22.4, 17.8, 17.6 | 71, 31, 33 | 59, 16, 28 | 474, 323, 321 |
| 1 | 36.7, 38.8, 21.8 | 19.6, 19.6, 6.1 | 51, 37, 11 | 49, 8, 24 | 191, 127, 44 |
| 2 | 38.4, 28.9, 24.9 | 20.1, 13.3, 8.4 | 47, 15, 13 | 52, 14, 23 | 218, 108, 41 |
| 3 | 35.6, 30.1, 21.3 | 19.3, 13.3, 3.0 | 43, 18, 10 | 44, 7, 21 | 144, 89, 53 |
| 4 | 33.8, 18.1, 18.6 | 15.2, 3.4, 2.2 | 39, 8, 9 | 32, 3, 13 | 89, 58, 35 |

These rows were switches in one build. The first seed's runs lost a fifth of the machine to other tenants. The second change shows no gain with phones. It is for native peers, who hear fewer beats.

The rest are the commits themselves. Native peers had a lasting 60%, at 65 µs a packet.

| native peers | slowest, s | late, in thousands | sends that ended unknown | peers that moved |
| --- | --- | --- | --- | --- |
| Before | 33.9, 34.6, 39.4 | 29, 23, 23 | 149, 51, 61 | 364, 309, 328 |
| 1 | 33.7, 31.9, 30.9 | 27, 17, 21 | 87, 25, 48 | 144, 145, 146 |
| 2 | 31.9, 26.3, 30.5 | 24, 18, 16 | 72, 30, 32 | 177, 113, 117 |
| 3 | 26.6, 17.3, 17.2 | 11, 5, 7 | 2, 2, 4 | 78, 76, 70 |
| 4 | 17.1, 21.4, 17.1 | 6, 4, 8 | 0, 2, 1 | 59, 83, 52 |

For the second loop the card was outside the quota, and all of a host's phones were in one process. The spell was 40% there.

| phones, short of computing | a spell: slowest, s | peers that moved | hedges, urgent dials and third seats | a lasting 60%: slowest, s |
| --- | --- | --- | --- | --- |
| Before | 17.7, 12.3, 14.1 | 145, 70, 88 | 238, 81, 133 | 20.8, 4.9, 7.5 |
| 1 to 3 | 14.7, 10.6, 13.7 | 23, 6, 31 | 101, 72, 137 | 30.0, 15.4, 8.3 |
| 4 | 13.6, 12.5, 16.8 | 42, 31, 66 | 113, 82, 118 | 24.8, 6.5, 25.3 |
| 5 | 15.5, 9.7, 12.8 | 82, 10, 35 | 126, 65, 95 | 18.8, 9.8, 7.1 |
| 6 | 13.2, 11.1, 12.3 | 21, 9, 22 | 52, 40, 49 | 21.9, 4.0, 7.9 |

**The lasting shortage shows no gain there,** and 1 to 4 were worse in it. It lies just at the host's floor, where a few percent in the measured calm decide a run. Every build was steady within 10 s of the spell's end.

Real hosts show more. These are a sixty-fourth of `commonhall`, without 6 and with it, in turn on the same hosts. Each figure is one run. Runs that had only 1 to 3 were still up to 167 s late.

| most stolen from a host of peers | late | slowest, s | dials that timed out |
| --- | --- | --- | --- |
| 50; 47% | 50,583; 5,873 | 46.9; 10.6 | 22,702; 6,112 |
| 58; 57% | 1,213,360; 1,110,684 | 152; 126 | 20,138; 9,139 |

**Faults at the bridges** were played with 2,000 peers across regions, and 1,500 packets a second for a bridge, before and with 1 to 5. `choke` took 33.1, 35.3 and 33.7 s before, and 34.4, 33.0 and 38.2 s after, which is a collapse either way.
`frozen` took 5.0, 23.2 and 5.4 s before, and **9.4, 7.8 and 25.9 s** after. Those bridges were so full that either build could collapse, and three runs do not rule out a loss.
Twelve more seeds were played on an idle machine, with e77254f4 and 5f19d236 in turn. The slowest delivery took 4.5 to 28.9 s before, and 6.0 to 26.6 after, with medians of 8.7 and 9.8.
Four runs collapsed before and three after, and 456,375 and 332,054 deliveries were late in all. So the best runs may be a second or two slower, and the collapses are no more frequent.


## What lost

| design | result | why it was left |
| --- | --- | --- |
| A link whose TCP round trip shows a queue gets one write in 1.6 s, beats included ([patch](starved-hosts-rarer-writes.patch), switch `g`) | Alone, the spell took 24.1, 16.0 and 21.3 s, against 32.2, 22.7 and 32.4. On top of the kept rules and the patient hedge, 36.3, 14.5 and 12.6 against 34.7, 22.5 and 15.6. | A real gain. But a beat that was held looks late, so a peer without a standby would bear with a frozen bridge for longer after any crowd. And TCP sees nothing of the second loop. |
| The same from a queue of 70 ms (`G`) | No further gain | The slowest delivery in calm rose from 1.4 to 2.6 s. |
| A phone tells its bridge that it is behind, and its ticks are 1.6 s apart (`p`, `e`) | 5.9 and 4.0 s, against 12.1 and 2.4, at 80% and 15 µs. It got 1,260 segments a second, against 1,220. | Most of its writes are between ticks. It also needs a new field. |
| The first hedge waits for the queue too | 34.7, 22.5, 15.6 s, against 33.8, 18.1, 18.6 | No gain, and it delays the way round a slow bridge. |
| No move after any bridge's late word | 31.5, 26.7, 33.3 s, against 32.2, 22.7, 32.4 | No gain while senders were exempt, and a broken path would cost 10 s. |
| TCP's back-off is capped at 4 s, and not 1 | Alone, twice the moves in a lasting shortage. With all other rules it was better in four of six lasting runs, and worse in four of six spells. | It would also slow the end of every partition. |

**Wrong guesses.**

- I took TCP's repeats for the root, since they are on the rig. The real hosts of `commonhall` had none.
- I expected half as many writes to halve a host's work. With all links forced to one write in 1.6 s, it needed 0.58 cores where it had needed 0.68.
- A small quota in periods of 40 ms is no model of a full processor. The phones' process got only a tenth of it, probably because the kernel hands it out 5 ms at a time. For the second loop the card has to be outside the quota.

## What stands in the way

- **60% is below a host's floor under `commonhall`.** Even the fewest writes save 15%. The rest is hashing, watched heads, signed posts, reads and the phones that reconnect.
  After a spell of 8 s at 60%, a host with 10% to spare owes 32 s of that spare time, unless late work is cheaper.
- **A phone that has no bridge knows of no queue.** It dials as if bridges were frozen, which is most of the extra dials that are left.
- **A real host with half of its time stolen is about 90% busy in calm,** so any crowd puts it behind. With 57% stolen it has no more than its calm needs. The next gain there is a cheaper phone: its handshake, and the collector, which takes an eighth of its time.
