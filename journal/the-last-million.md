# The last eighth, and the last million

The questions were written before the machines were started.

1. **Have the fixes since 0.11.0 changed `million` or `commonhall` on real hosts?** [The cure for jammed hosts](jammed-hosts.md) changes how every Go peer dials and resends, and has run only on the rig.
   What grows with the number of shards needs an eighth: 24 three-core hosts of bridges and 46 four-core hosts of peers. Both releases play on the same hosts, in turn.
2. **Does a real host of peers that was starved now recover?** One in [the whole run](the-million-again.md) never did. Starving one host of the eighth on purpose answers that, if the jam can be made that way.
3. **Does the whole million now finish, with nothing lost?** I wrote this after the runs for the second question, in which no host jammed in either release. The last whole run was stopped with 841,016 deliveries due,
   so no run of a released build shows that for all million. The jam came only there, and what grows with 128 shards needs them all: 192 three-core hosts of bridges and 294 five-core hosts of peers, for one run.

## An eighth

These ran on one set of 70 hosts within 45 minutes, in this order, once each. Times are in seconds. None lost, repeated or misordered a message. The new build is 114b0709, and 720eaec5 in the last row.

| load; seed | build | most stolen: bridge; peers | late | slowest | a fifth has caught up | four in five have |
| --- | --- | --- | --- | --- | --- | --- |
| `million`; 1041 | new | 30; 44% | 4 | 5.1 | 11.3 | |
| | 0.11.0 | 22; 27% | 0 | 3.9 | 6.1 | |
| The same, with 56% of one host of peers taken; 1042 | new | 23; 47% | 236,778 | 45 | 46 | |
| | 0.11.0 | 25; 44% | 102,283 | 33 | 36 | |
| With 70% taken; 1043 | new | 29; 40% | 23,133 | 30 | 33 | |
| | 0.11.0 | 32; 30% | 79,420 | 29 | 29 | |
| `commonhall`; 1044 | 0.11.0 | 23; 21% | 375,329 | 53 | 24 | 42 |
| | new | 25; 30% | 205,823 | 18 | 15 | 25 |
| `commonhall`; 1045 | 0.11.0 | 23; 17% | 132,127 | 45 | 16 | 43 |
| | new | 19; 19% | 192,215 | 86 | 25 | 41 |

**They show no gain over 0.11.0.** The new build was slower in four of the five pairs, by the slowest delivery, and had fewer late ones in two. More was stolen from its worst host of peers in all five. So these pairs cannot rule out a small loss either.

`commonhall` is far better than [the last time](the-million-again.md#an-eighth) in both builds, probably because no host of peers had a third of its time stolen. It still misses the 5 s. The 86 s were one host's, and no other passed 22. I did not trace why.

The time was taken by real-time busy loops, one on each core, from about the end of the start. **That made no jam in either release,** so it did not answer the second question. Such loops leave the kernel its interrupts, which a hypervisor does not.

## The whole

That is one run of `million` at ec59eed3 with seed 1046, in one room. No host was swapped. **It ended by itself, every peer left its record, and no message was lost, repeated or misordered.**
Of 912,300,288 deliveries, **2,064,669 were late (0.23%), the slowest after 73 s.** 194 attempts were refused, and 25 sends or reads got no answer in time.

The last run had 9.3 million late, and 353 s. But more was stolen then: 12% from the median host of peers against 8%, and over 40% from 21 hosts against 7. 0.11.0 was not played on these hosts, so the gain may be theirs.
One host had 72% stolen throughout and caught up, where one with 56% never had. That fits the cure for jams, and is one case.

The columns are those of [the last table](the-million-again.md#the-whole), with the same limits. [The lab's tables](the-last-million-tables.md) have the rest.

| phase | took, s | the limit, s | half; 90%; last | one request: typical; slowest 1% | bridges' hosts: computing; sending; disk; stolen; idle, % | peers' hosts, the same | what requests waited for | why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Cold start | 56 | 2.1 | 30.2; 31.3; 56.4 | a start: 9.4; 24 s | 22; 32; 0; 12; 33 | 16; 24; 2; 11; 47 | Retrying 4.8 s, at the door 3.9, subscribing 0.7 | **A slower machine:** 68% stolen |
| Calm | 18.5 | 0.8 | 11.2; 11.4; 18.5 | a delivery: 0.52; 1.7 s. An ack: 51; 672 ms | 11; 30; 2; 11; 46 | 17; 33; 0; 11; 38 | At bridges 474 ms, which is mostly the round | The same machine. The others **waited for others** |
| A bridge is killed | 4.1 | 1.0 | 2.6; 3.1; 4.1 | a delivery: 0.59; 1.6 s | 10; 30; 2; 9; 48 | 17; 32; 0; 9; 40 | At bridges 467 ms | **The fault,** on a slower machine |
| A bridge is frozen | 33 | 1.8 | 7.4; 9.7; 32.9 | a delivery: 0.59; 1.4 s | 11; 30; 1; 9; 48 | 17; 33; 0; 10; 39 | At bridges 482 ms | **The fault** hit their bridge. I did not trace why it took so long |
| 200,000 return | 59 | 1.5 | 10.5; 11.4; 58.8 | a return: 3.9; 11.5 s. A delivery: 0.66; 4.7 s | 22; 40; 1; 11; 24 | 26; 36; 0; 10; 27 | At the door 1.9 s, subscribing 0.7, opening 0.6, retrying 0.6, fetching 0.4 | **The tail** is the slow machine. Before it, bridges' hosts were **busy** |

Sending is the kernel's time and the tunnel's. No phase came within twice its limit. [What stands in the way](the-million-again.md#what-stands-in-the-way) is unchanged, except that the starved host recovered.
The eighth cost 197 core-hours, and the whole 394. Both were given back once their records had been fetched.
