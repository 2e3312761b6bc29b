# The collapse of `commonhall`

Each question was written before its machines were started.

1. **What is the smallest network that collapses, and which part of the load does it?** One machine's packets cost a third of a real host's, and its hosts share one kernel.
   So this takes real hosts: a sixty-fourth, with 15,625 peers on six four-core hosts and three bridges, in three regions. The bridges get two cores, which makes their hosts about as busy as an eighth's.
   Three such networks play side by side, so that each comparison has three runs in turn. Markers, typing, watches and gateways are changed one at a time.
2. **What does each change gain on those hosts, against its parent?**
3. **What does the bare program of the same traffic need for a return there?** That is the limit.
4. **At an eighth, does either load still collapse after the changes, and what did they gain against the build before and 0.9.0?** A sixty-fourth has two shards, so it shows nothing that grows with their number. That takes 24 three-core hosts of bridges and 46 four-core hosts of peers.
5. **Where does the whole million's time go now?** The changes to a return are aimed at 128 shards, which nothing smaller has. The bare program plays on the same 486 hosts.

The answers to the last two are in [the million again](the-million-again.md).

## The smallest network

It collapses at a sixty-fourth with two-core bridges, when the zone freezes. These are runs of e77254f4, with seed 2001 and `--duration 145s`. Times are in seconds.
The three networks differ in how much is stolen from them, so compare rows of the same network.

| network; a bridge's cores | load | most stolen: bridge; peers | bridges' hosts busy in calm | late, of 15.9 million | slowest | dials that timed out |
| --- | --- | --- | --- | --- | --- | --- |
| 0; 2 | All of it | 16; 35% | 88% | 5,003,801 | 234 | 742,985 |
| 0; 2 | No markers | 14; 7% | 77% | 175,227 | 100 | 131,465 |
| 0; 3 | All of it | 11; 10% | 65% | 725 | 5.8 | 18,088 |
| 1; 2 | All of it | 38; 7% | 90% | 1,137,036 | 149 | 357,552 |
| 1; 2 | No markers, typing or watches | 14; 12% | 71% | 42,062 | 33 | 67,102 |
| 2; 2 | No watches (stopped) | 39; 21% | 89% | 3,331,848 | 259 | 571,846 |

So no one feature is the cause. Markers take about a tenth of such a host, and whatever is left decides. Typing was not taken out by itself.

**Runs marked "stopped" had not ended after 270 or 330 s, and I interrupted them.** The report counts what had not arrived by then as lost, up to 4.4 million, and most of those runs lack some peers' records.
So they cannot show that nothing was lost. No run that ended by itself lost, repeated or misordered a message.

The earlier runs at an eighth went from 211,000 late to 675,000, 1.2 million and 1.8 million. Three settings each do as much here:

| setting | without | with |
| --- | --- | --- |
| A gateway on each bridge's host (network 1; two builds of that hour) | 504 | 36,969 |
| Two cores for a bridge, in place of three (network 0) | 725 | 5,003,801 |
| A host of peers with over half of its time stolen (network 0; the second is a later build) | 725 | 1,004,367 |

## Two collapses

**1. The bridges', which feeds itself.** At the end of the first run a bridge had 1,000 to 1,500 links, and about 10,000 sockets that waited at its door. It passed 12,400 packets a second each way, against 8,200 in calm, and made 59 handshakes.
Ten dials timed out for each that was answered. A phone that waits at a door hears nothing, which a cut looks like too. It has promised to be back 3 s after a cut, so it dials every 1.4 to 2 s for as long as it waits.
The crowd's cost thus grows with the crowd, until the door gets no time at all. [Full bridges](full-bridges.md) has three more loops that led there.

**2. A host of peers', which is mostly a lack of time.** That was the 164 s. With 57% stolen, such a host has about 1.2 cores for its peers, and they need 1.0 to 1.2 in calm, without their packets' tunnel. Its peers' posts are then late for everybody.
With three-core bridges and the usual posts, every run whose slowest delivery took over 20 s had a host of peers with 35% stolen or more. [Starved hosts](starved-hosts.md) has what could be mended.

## Ending the dials' loop

A browser sees nothing of a dial but its end. So the only sign that a door can give without a handshake is to hang up, and the only meaning that it can carry is in its timing.

| option | result |
| --- | --- |
| Keep every dial for 40 s ([patch](the-collapse-kept-dials.patch), `X_KEEP`) | A fifth to a half of the dials. By itself it left 3.5 and 3.8 million late. With one write a heartbeat, 0.4 and 0.8 million on network 1. It breaks the 3 s after a cut, so it is only a bound. |
| The door hangs up after 1.2 or 4 s, and the phone backs off with three dials a round (the same patch, `X_AWAY`) | 2.0 to 3.8 million late, and all three runs were stopped. Cold starts took 51 to 59 s, against 25 to 38. |
| The door hangs up on a random half, and a phone that has seen that keeps its dials | Not built. By arithmetic it makes about five dials a phone, so it gains nothing in a crowd of under 10 s. |
| The door hangs up after 4 s, and the phone then makes one dial at a time | It ends the loop, but costs ordinary crowds their places in line. See the model. |
| **The same after 8 s** | **Kept.** No crowd that is in within 8 s sees it. |

The model is that of `crowd-dials.test.ts`, with 300 real TypeScript diallers, and a dial that is given up charged at once. It has the last one's return in seconds, and the wasted dials for each client.

| the doors' time for the crowd, with no waste | 6 s | 9 s | 15 s | 30 s |
| --- | --- | --- | --- | --- |
| No hang-up | 6.0; 1.5 | 10.5; 2.6 | not in 200; 82 | not in 200; 109 |
| After 4 s | 8.8; 1.4 | 17.3; 2.1 | 29.7; 3.6 | 107; 10.3 |
| **After 8 s** | 6.0; 1.5 | 14.2; 2.5 | 37.7; 4.4 | 95; 8.3 |
| After 8 s, with pauses half as long | 6.0; 1.5 | 14.2; 2.5 | 32.8; 4.5 | 99; 8.8 |
| After 8 s, with no pauses | 6.0; 1.5 | 14.2; 2.5 | 32.4; 4.6 | 138; 14.3 |

So **it costs a crowd of about 9 s a third more time** in the model, and turns a cliff into a slope.

### What it gained by itself

On real two-core hosts, each network played it and its parent in turn.

| network | late: without; with | dials of all kinds: without; with | four in five are back, s |
| --- | --- | --- | --- |
| 0, with 59 to 60% stolen from a host of peers | 2,156,523; 1,043,598 | 348,951; 239,782 | 84; 80 |
| 1 | stopped; 1,026,133 | 987,763; 277,483 | half of them by 107; 55 |
| 2 | stopped; 4,085,975 | 835,459; 362,380 | under half by 103; 88 |

On an idle 32-core machine, the rig played 50 s of `commonhall` with 7,800 peers, in turn with the change taken out. These are seeds 1 to 3, with `--short-of processor --regions --packet-cost 35us`.

| | without | with |
| --- | --- | --- |
| Bridges of 0.85 cores: late | 302,772; 108,834; 96,565 | 12,838; 85,719; 18,091 |
| Dials that timed out | 67,370; 46,420; 50,191 | 22,992; 24,484; 22,496 |
| A fifth is back, s | 40.1; 21.9; 18.7 | 9.2; 17.0; 9.2 |
| The slowest delivery, s | 60.2; 51.5; 35.6 | 19.0; 48.0; 21.7 |
| Bridges of 1.45 cores: late | 7; 1; 22 | 0; 5; 7 |
| Four in five are back, s | 10.7; 9.3; 9.8 | 8.6; 10.1; 8.6 |

Clients of 0.9.0 do not know the sign, and now lose their place in line after 8 s, where they kept it for 12 to 15. That was not measured.

## More load

With four times the posts, on three-core bridges, calm was on time: the slowest delivery took 2.9 s on hosts that were 82% busy. From the zone's freeze on, 13.6 million of 64 million deliveries were late, by up to 172 s.
Markers were shed (28,177 unsaved, 10,654 saved), signals fell to a third, and 152,688 attempts at posts were refused. **But the posts that were accepted were still late.** A home refuses by its own queue, and knows nothing of readers who wait at other doors.

## Wrong guesses

- **The dials were the whole cause.** Bounding them alone changed little on hosts that were 90% busy before any fault.
- **Real hosts would be the better judge.** Within an hour the most stolen host of one network went from 10% to 60%, and that decided nearly every comparison. Only counts, and the rig on an idle machine, could rank a change.
