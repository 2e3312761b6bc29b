# A crowd of phones

**Problem.** In `commonhall`, four peers in five are phones. A thirty-second of it collapsed on real machines with 0.8.0: after four in five had dropped for a second, the network never caught up under load.
Each bridge's kernel accepted up to 7,000 connections a second, while the bridge completed about 130 handshakes. There were five causes, and each hid the next. [The lock's convoy](lock-convoy.md) was the last.

The counts of late deliveries below, and the slowest times of the returns, include [a fault of the check](cut-short-returns.md). On the fourth set of hosts it made most of them.

## The runs

Real machines: 31,250 peers and six three-core bridges across three regions. Each row is one run, and includes the changes above it. Times are the slowest, in seconds.
The sets of hosts differ in speed, and the third had one weak bridge, so compare only rows with the same set. The first run was shorter, and lacks the records of a sixth of its peers.

| build | hosts | cold start | a zone freezes | a fifth return | four in five drop | late |
| --- | --- | --- | --- | --- | --- | --- |
| 0.8.0 | 1 | 27 | 16 | 12.7 | 48 | 1,500,000 |
| Patient dials, the window, merged pushes, fewer packets | 2 | 15.6 | 14.5 | 9.6 | 19 | 38,000 |
| The lobby | 2 | 19 | 17.6 | 14.5 | 27 | 110,000 |
| No lobby; small reads take no turn; later reads after a failover | 3 | 23 | 67 | 13.3 | 27 | 199,000 |
| Shared turns at the lock | 3 | 19 | 7.4 | 12.7 | 23 | 64,000 |
| Their second form, which left out page loads, and without the brake on standbys that counts arrivals | 3 | 20 | 6.3 | 17.6 | 48 | 973,000 |
| That brake put back | 4 | | 3.5 | 11.2 | 13.7 | 22,000 |

So the weakest hosts collapsed once more, with 141 refusals and 18 unknown sends. Bridges spent more time on abandoned dials there, and ten times as many reads ended by themselves. The cause was not found.
Page loads have shared their turns since, but those hosts were not run again.

The rig played the same script in 65 s, with 4,500 peers and `--short-of processor --regions --bridge-cores 0.75 --packet-cost 35us`. Each row is one run.
Other work loaded the machine unevenly, and builds that differ in nothing that matters here caught up in 7.9 and 10.3 s. So only the first two steps stand out from the noise.

| build | seed | cold start | all caught up | late |
| --- | --- | --- | --- | --- |
| 0.8.0 | 7101 | 61 | 35 | 150,000 |
| Patient dials, three runs | 7101 | 29; 56; never | 9.6; 8.9 | 1,600; 1,100 |
| The window | 7101 | 11.1 | 11.3 | 3,900 |
| Merged pushes | 7101 | 12.8 | 12.0 | 4,900 |
| Fewer packets, on a far busier machine | 7101 | 9.6 | 16.0 | 9,900 |
| The lobby | 7101 | 12.1 | 10.3 | 5,300 |
| Later reads after a failover, beside other tests | 7101 | 15.4 | 14.7 | 15,000 |
| Small reads take no turn | 7102 | 10.3 | 6.7 | 410 |
| No lobby | 7102 | 10.9 | 10.3 | 2,600 |
| Shared turns at the lock | 7102 | 11.4 | 8.9 | 1,300 |

## The causes

1. **Dials.** A WebSocket that waits at the door hears nothing. A phone dialled another seat every half second and gave each dial up after 2 s, and a wasted dial costs about eight packets.
   A phone now hurries only if it has a post, or has just lost its bridge. Otherwise it waits 1.4 s between dials, and keeps each for 4.6 s.
   The door takes the newest web caller first, so those who hurry also get in first, and no browser has to name a lane.
2. **The window.** A link that is made behind a queue reports that queue as its distance. In a cold start the scheduler's round trip crept from 40 to 460 ms, and its window grew to match.
   The links between bridges then lost packets, no quorum was left, and 3,000 failed reads a second kept the queue full for good.
   The seats' counts already time the way between bridges. While that shows a queue, the round trip now falls back towards the nearest link's.
3. **Small catch-ups** shared one turn on a three-core bridge, and each held it while it waited for the bridge's lock, once for each channel. The real runs showed 12 to 18 pages a second.
   They now take no turn, ask once for all their channels, and go before the next caller.
4. **A failover fetched everything twice,** once by the join and once by the read that confirms the place. That read now waits until the bridge is no longer late, or for 5 to 20 s.
   On the rig, a bridge's reads in a failover's first two seconds fell from about 600 to 175.

These smaller steps were counted, or not measured at all, since the noise hides their time:

- Pushes wait until they are due while callers wait. That halved a bridge's writes during the return, from about 2,300 a second to 1,200.
- The answer to the upgrade shares a packet with the challenge, a standby's Welcome shares one with its echo, and answers carry TCP's acknowledgments.
- A short read sends no credit, which had been 300 to 700 frames a second. A read's pings wait for the bridge's slack.
- A phone whose post gets no word for a second dials a standby, if it has none. One that goes offline comes back to the bridge that served it.

## What lost

- **A lobby** ([the patch](patient-phones-lobby.patch)). Phones got their handshakes first, and then waited for their joins, where they could name a lane and be told that they wait.
  I expected the handshake to be a third of a return. It is most of it, so the dials went on for nearly as long, and more of them were answered twice. The rig could not tell the two designs apart,
  and on real machines the lobby was worse in every column. It lost again once the lock's convoy was mended, with 230,000 late against 64,000, and a cold start of 26 s against 19.
- **More patience.** Dials 2 to 2.7 s apart that live for 7.2 s cost a third less. But a client must be back within 3 s of a cut, and with two seats frozen it was not.
  With one seat dead in Chromium, a life of 5 s missed that in 17 of 8,000 simulated returns, 4.6 s in 3, and a client that hurries in 1.
- **Patience for the first dial.** Firefox holds all dials to one address behind the first, so that one still gets only 2 s.
- **Timing a phone's link again** after its first ping, which can wait behind a crowd. Failovers were slow for that reason only with the lobby.

## Kept dials

On weak hosts a phone made eight dials before it got in. Each bridge threw away about 1,100 abandoned ones a second, while it let in 200.
[A patch](patient-phones-kept-dials.patch) has a patient phone keep its dials for 18 s after a start, so that it makes four in that time. Each row is one pair of runs, on the same hosts and trace.

| all caught up, in seconds | a fifth return: without; with | four in five: without; with |
| --- | --- | --- |
| The fourth set of hosts, with a similar rule | | 14.4; 12.5 |
| Later hosts, with [the senders' port](senders-port.md) | 10.8; 9.0 | 17.8; 14.6 |
| The rig | | 11.2; 7.8 |

So a crowd is in about a sixth sooner on real hosts. But it was inside its targets there anyway, and the slowest delivery did not gain: it took 5.5 s without the patch and 5.9 s with it.

And the patch breaks a promise. A client must be back within 3 s of a cut's end. In 200 modelled starts during a cut, it missed that 23 times if one seat was frozen, and 92 times if no dial outlived the cut. Without the patch it never did. So it was not taken.

Two other ways to shed those dials were considered and not built. A full backlog in the kernel leaves half-open connections that repeat their ClientHello. A filter that drops SYNs would save only about three of a dial's eight packets, since TCP repeats them.

## What is still missed

- **Returns take as long as the processors need.** In the first run with shared turns, the fullest bridge's host was 90 to 96% busy, and each bridge let in 150 to 450 phones a second. Those who stayed waited up to 3.1 s, and all had caught up after 21 s.
  A phone still makes about three dials for one that is answered, and its TLS handshake is the largest single cost.
- **A frozen zone takes 4.5 s for those who stayed,** against a target of 2.5. The survivors take on half as many peers again while 70% full, and merged pushes add up to 0.8 s. A phone that reconnects at that moment took 7.4 s.
- **A weak bridge gets as many returners and failovers as a strong one.** Steering them by each seat's room was not tried.
- **The cold start takes two handshakes for each phone,** since the first only fetches the map.
- **Clients of 0.8.0 still hurry,** so a crowd of them can still fill a bridge with dials.
- **Phones whose own processor is starved** can give up dials that a bridge has already answered. That was seen once with 24,000 of the lab's phones on too few cores, and was not traced.
