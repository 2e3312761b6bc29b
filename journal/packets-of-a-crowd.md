# Where the packets of `commonhall` go

## The problem

`commonhall` fails on real hosts at [an eighth](an-eighth.md). The bridges' hosts are two thirds busy in calm, mostly with packets, so a fault or a crowd gets little room.
The task was to count those packets by cause, and to remove the largest avoidable parts by small changes.

**No large part could be removed that way, and the load still fails.** What was kept saves 1 to 2% of a calm bridge's packets, and nothing that shows in a fault or a crowd.

## How it was counted

A throwaway build counted every write by its frames, and [the rig's](rig.md) cards counted every packet by its TCP flags. The thresholds that go by a bridge's number of peers were divided by 3.5, so that a small bridge acts as a full one does.
The rig had eight cores of a machine that others were using, and three regions. Counts repeat to within a few percent. Times in a crowd vary by a factor of two.

This is one bridge's second, in one run with 4,500 peers, three bridges of 0.8 cores, and 35 µs a packet. The freeze's column is a mean that includes the frozen bridge.

| | calm | a zone is frozen | four in five return, for 9 s |
| --- | --- | --- | --- |
| **Packets to and from peers** | 5,707 | 6,091 | 7,460 |
| Data out; bare acknowledgments in | 2,360; 2,283 | 2,245; 2,166 | 1,714; 1,681 |
| Data in; bare acknowledgments out | 537; 436 | 807; 655 | 1,125; 1,083 |
| SYN, FIN and RST, both ways | 92 | 219 | 1,856 |
| Dials that came; WebSockets let in | 22; 22 | 60; 39 | 398; 109 |
| Writes that begin with a push | 1,392 | 1,152 | 605 |
| Other writes with a beat, mostly with watched heads | 468 | 408 | 208 |
| Signals without a beat | 158 | 27 | 14 |
| Acknowledgments of posts, markers and signals | 155 | 177 | 53 |
| Answers to pings | 39 | 154 | 66 |
| Welcomes; answers to reads | 21; 62 | 69; 69 | 133; 161 |
| **Packets to and from bridges** | 1,518 | 265 | 371 |
| Writes to bridges; those of the seats' groups | 539; 440 | 94; 53 | 121; 57 |

**The floor in calm** is one write to each peer in 1.6 s and its acknowledgment, which is 1,875 packets. The bridge passes 7,225. But that floor would let a post wait 1.6 s, and [the 5 s](one-deadline.md) leave it one.
Pushes and beats take twice the floor. The rest is a dozen causes, of which only the seats' groups are over a tenth.

**The floor of a return** is [12 packets](one-flight.md#one-write-for-the-answer). By arithmetic on the last column, the crowd's 67,000 packets with peers divide like this:

| part | share |
| --- | --- |
| About 1,000 returns that were let in, at 24 packets each | 35% |
| Live traffic of those who were in | 30% |
| About 2,600 further dials, at 7 packets each | 27% |
| The ends of the old links | 9% |

Some guesses were wrong:

- **Handshakes are seldom wasted.** In a real run at an eighth, with 48 bridges, 1,195,851 handshakes led to 1,064,056 writes that began with a welcome. A needless dial costs its packets, and is mostly closed before its turn.
- **Standbys do not compete with a crowd.** On the rig they stayed under 20 a second until most of it was in.
- **Markers and typing give way already.** A congested bridge sheds both, and also merges its writes to other bridges. So whatever saves those packets helps only while a host still has some room.
- **Phones that were 40 to 60 s behind were in no livelock.** Those on sound hosts that were looked up belonged to the fifth, and lost their links again before they had caught up. The others were on hosts that were 90% busy.
  In a run at a thirty-second, 37 s seemed to follow from a zone's return. That reader's host had 56 to 64% of its time stolen for those 25 s.

## What each change gained

These are 25 calm seconds with 6,000 peers, six bridges and four shards, and one host of peers that loses packets. Audiences count ten times. Each figure is one run, and the base passes about 5,900 packets a second.
Changes that touch different counts shared a run.

| change | a bridge's second: without; with | cost | verdict |
| --- | --- | --- | --- |
| With many phones, only channels of up to four listeners get prompt signals | 159; 108 writes of signals | The median signal took 688 ms, against 639. | **Kept** |
| With many phones, late messages send a round out of turn once in 5 s, and not in each | 207; 186 pushes without a beat, at 4% loss between regions | A late message more often waits for its phone's turn. | **Kept** |
| Distant seats' writes are 20 ms apart ([patch](packets-of-a-crowd-spaced-seats.patch)) | 2,077; 1,289 packets with bridges | A worse tail in a fault. See below. | Lost |
| Quorum checks for reads are up to 80 ms apart ([patch](packets-of-a-crowd-paced-checks.patch)) | 2,077; 1,815 | The median read took 229 ms against 188, and a return 541 against 492. | Lost, since returns come before cost |
| Only the seat that a bridge reads hears of its listeners | 15; 15 writes, and 21; 20 with twelve bridges | | Taken back |

The second gain is near the noise here, where few posts are late. On real hosts at an eighth over 1% of 450 posts a second took 1.5 s to be acknowledged in calm, so such a round was probably due in every second. It was not measured there by itself.

In the fifth's return, three pairs of runs in turn had slowest deliveries of 5.4, 12.3 and 8.3 s without the kept changes, and 5.4, 9.3 and 8.0 s with them. The machine's load average reached 190, so that shows no difference.
In single whole runs, four in five were back after 13.3 s without them and 12.7 s with them.

### Spaced seats

This was the one sizeable gain, at 13% of all calm packets. A first form also delayed the timings by which seats judge each other. With those exempt, it still lost:

| `overload-stutter` over 300 ms, 96 seeds: the slowest delivery, s | median | the five worst |
| --- | --- | --- |
| Without | 2.4 | 2.7, 2.9, 2.9, 3.3, 3.4 |
| With | 2.5 | 3.9, 4.0, 4.5, 4.7, 7.0 |

My guess is that a frame which waits for a timer also waits out any pause of its bridge, at each hop. Hosts with stolen time pause in that way. The first form gained nothing in a freeze or a crowd, where those writes merge anyway.

## What stands in the way

- **A phone cannot tell a crowded bridge from a frozen one.** So it dials all three seats within 2.8 s. A throwaway build that waited 9 s between dials brought four in five back in 10.4 s, against 13.3 and 13.8. That is one run, whose fifth was slower.
  So at most a quarter is to be had there, and only by breaking the promise to be back in 3 s beside a frozen seat. A browser shows a page nothing before the handshake is over.
- **A host that carries 5,200 peers has too little left.** On real hosts at a thirty-second, bridges' hosts were 57% busy in calm. In the large crowd they were 83% busy, and each let in 575 callers a second: 34% computing, 9% in the kernel, 31% in the tunnels and 7% stolen.
  To take 4,170 returns in the 4 s that round trips leave, a bridge needs 1,040 a second. That takes about twice the room.
- **The slowest host decides.** In that run half of the peers' hosts were done after 8.5 s and the last after 20.3 s, with half of its time stolen.
- **No part of a bridge's own time is large.** In the 20 s around the rig's crowd, handshakes were 14% of its profile, writes 11%, history 8%, the collector 6% and the seats' loop 6%.
