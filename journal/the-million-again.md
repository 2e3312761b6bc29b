# The million again

These runs answer the last two questions of [the collapse](the-collapse.md). They follow its change, and those of [full bridges](full-bridges.md), [starved hosts](starved-hosts.md) and [returns among many shards](returns-among-many-shards.md).

**No target was met, and the whole was far worse than [the first time](the-million.md).** Twice as much time was stolen from the median host of peers: 12%, against 5 to 6. From 21 of the 294, over 40% was.
The older build was not played on these hosts, so the run cannot say how much of that is the changes' fault. No host was swapped.

## The whole

That is one run of `million` at 5d8826b0 with seed 1010, in one room, on 192 three-core hosts of bridges and 294 five-core hosts of peers.
Of 910,580,476 deliveries, **9,304,440 were late (1.0%), the slowest after 353 s.** 6,937 attempts were refused, and 1,324 sends or reads got no answer in time.

**One host of peers, with 56% stolen, fell behind in the first seconds and never caught up.** It was still full 200 s after the last post, and its tunnel alone took 0.9 cores. I stopped it once the others had ended.
So the report counts 841,016 as lost, and 2,002 of that host's peers left no record. With its record left out, no other peer lost, repeated or misordered a message. **This run cannot show that for all million.**

A host has finished a start or a return when its last peer has caught up. In the other phases its figure is its slowest delivery. A late post is late at every host, so one starved sender sets the half and the 90% too.
Shares of the cores are measured up to the 90% point. In the kill and the freeze that includes the idle time after the last post. [The lab's tables](the-million-again-tables.md) have the rest.

| phase | took, s | the limit, s | the bare program: half; 90%; last | half; 90%; last | one request: typical; slowest 1% | bridges' hosts: computing; sending; disk; stolen; idle, % | peers' hosts, the same | what requests waited for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 76 | 2.1 | 36; over 60; over 60 | 36.2; 36.7; 76.2 | a start: 10.7; 29.9 s | 21; 30; 0; 16; 32 | 14; 22; 2; 17; 44 | Retrying 5.7 s, at the door 4.2, subscribing 0.9 | **A slower machine:** 63% stolen |
| Calm | 353 | 0.8 | 54; over 60; over 60 | 211; 211; 353 | a delivery: 0.59; 6.3 s. An ack: 68; 1,901 ms | 12; 31; 2; 15; 40 | 18; 32; 0; 16; 34 | The round 524 ms. The slowest 1%: 14 s to reach the home, and 27 s until read from history | **A slower machine,** and all others **waited for** starved senders |
| A bridge is killed | 293 | 1.0 | | 151; 151; 293 | a delivery: 0.66; 6.8 s | 10; 26; 1; 15; 48 | 11; 22; 0; 15; 51 | The round 550 ms | The same machine |
| A bridge is frozen | 279 | 1.8 | 9.7; 13.8; 14.1 | 137; 162; 279 | a delivery: 0.66; 25 s | 9; 25; 0; 15; 50 | 9; 20; 0; 15; 55 | The round 555 ms. The slowest 1%: 21 s to reach the home | The same machine |
| 200,000 return | 246 | 1.5 | 10.4; 28.7; 29.0 | 12.2; 13.5; 246 | a return: 4.3; 11.8 s. A delivery: 0.66; 5.2 s | 22; 38; 1; 14; 24 | 26; 35; 0; 11; 27 | At the door 1.9 s, retrying 0.8, subscribing 0.8, opening 0.7, fetching 0.4 | **The tail** is that machine. Before it, bridges' hosts were **busy** |

The limit is [the arithmetic of the first run](the-million.md#where-the-time-goes), for hosts from which a tenth is stolen.

**The bare program** plays the shape of this traffic over TLS, with no store, grants or admission. It ran on the same hosts two minutes later, for 85 s, with 128 meshes, and a third of its bridges frozen in its freeze. Its waits end with its run.
It fell behind too: 21% of its calm deliveries were late. Its hosts of peers passed 25,000 packets a second, as Shardline's did 26,000, and it made 1.4 million dials in its return, where Shardline's bridges made 1.1 million handshakes in the 246 s of theirs.
So it is no floor on such hosts, and only shows that this traffic's shape does not fit them. On a sixty-fourth in three regions it needed 1.9, 2.0 and 3.2 s for the return.

Against the first run, a typical return took 4.3 s for 5.1, and its opening 657 ms for 963. Starts made 2.2 million dials for 2.7. A returner still made 1.5 dials, and a bridge let in 175 callers a second for 194.
Bridges sent 13 MB a second in calm for 7, and resent 312 segments a second for 40. I did not trace whether starved hosts explain all of that.

## An eighth

All these ran on one set of 70 hosts within 35 minutes, in this order, once each. Times are in seconds. "Laps" is [a patient timer](starved-hosts-laps.patch) that was then dropped.

| `million`, seed 1011, one room | most stolen: bridge; peers | cold start | calm | killed | frozen | a fifth is back: half; 90%; all | late, of 113 million |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The bare program | 52% from a host of peers | 1.7 | over 60 | | 14.1 | 4.3; 5.3; 29 | 1.3 of 48 million |
| All changes, and laps | 32; 49% | 45 | 9.7 | 3.8 | 5.0 | 6.7; 7.5; 12.4 | 3,035 |
| e77254f4, before them | 28; 46% | 23 | 3.2 | 3.1 | 2.8 | 6.0; 6.8; 13.6 | 20,853 |
| 0.9.0 | not recorded | 20 | 2.9 | 4.4 | 4.2 | all 12.7 | 4,355 |

**That shows no gain over either older build.** The first release was not played.

| `commonhall`, seed 1013, three regions | most stolen: bridge; peers | hosts of peers with over half stolen | late | slowest | dials that timed out | four in five are back: half; 90%; all |
| --- | --- | --- | --- | --- | --- | --- |
| All changes, and laps | 38; 55% | 1 | 3,804,642 | 153 | 109,413 | 25; 30; 64 |
| e77254f4 | 31; 54% | 1 | 2,873,638 | 137 | 204,604 | 19; 47; 59 |
| All changes (stopped after 400 s) | 39; 61% | 4 | 9,240,315 | 211 | 159,310 | 25; 35; 59 |
| All changes, with half the peers | 43; 63% | 6 | 869,660 | 135 | 37,986 | 5.6; 19; 67 |

The stopped run lacks the records of 12,749 peers. The others lost, repeated and misordered nothing. **`commonhall` still collapses at an eighth,** so it was not played at full size.

## What stands in the way

- **A starved host of peers has less time than its calm load takes.** In `commonhall` a sound host used 53 to 55% of its four cores over the run. Those with over 45% stolen got 33 to 45%.
  With half the peers a sound one used 31%, and the starved ones got 23 to 34%. So twice the hosts were not enough, and I did not find how many would be. A sixty-fourth with under a fifth stolen from any host of peers had 191 to 725 late, and took 12 to 13 s for four in five.
- **Such a host does not recover when the load ends.** The one in the whole run stayed full with no posts at all. Its peers resend, repair and dial, and none of them knows that the others share its machine. That is a loop which is left ([K28](bugs/K28.md)).
- **A starved sender is late for everybody,** since a post's clock starts when it is due. The median host of peers had 13,582 late deliveries, and the two worst had 2.9 million.
- **What grows with the network** is first the worst host: the whole draws six times as many. Second, a bridge's host is 59% busy in calm, against 47% at an eighth, so its door lets in fewer. Nine in ten hosts had their fifth back after 13.5 s, against 7.5.
  Subscribing took 0.8 s against 0.3, and the door 1.9 against 1.7. The town square's deliveries were no slower than other channels', so its one home is not the cause.
- **Bytes, for phones.** [A bridge's host](full-bridges.md#what-stands-in-the-way) is full at about 55 MB a second on two cores, at any pace.
