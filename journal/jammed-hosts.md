# A host of peers that stays jammed with no load

**Problem.** One host of [the million](the-million-again.md) was still full 200 s after the last post. Its record shows why: 1,400 peers had made 440,000 dials, and 427,363 of those had failed.

A dial gets 2 s for TCP to connect, since a new one finds the end of a cut sooner. A peer without a bridge has two or three under way. Once the host's queue is longer than 2 s, each answer meets a closed socket and costs a reset,
so the dials alone keep the queue full, and to every peer that looks like a cut.

## How it was measured

[A patch](jammed-hosts-rig.patch) adds the case `jam` to the rig. One host of 300 peers gets 4% of its calm packets from second 10, and 40% from second 30. The posts end at second 15, after which it needs about 15%. The limit is lifted at second 116.
With a queue of 4,000 packets, which is 4 s each way, the host stayed full to the end, with 660 SYNs and as many resets a second and nothing else. With 1,000 it recovered slowly, and TCP's repeats were two or three times the new segments.

## What was kept

1. **A lost peer's guest waits 12 s for TCP,** where it waited 2 s and rested for 10. If the kernel has timed that handshake at over 2 s, the way is full and not cut. The peer then makes one dial at a time, as patient, until a handshake, or [the step after it](bugs/one-way-cut-passes-for-jam.md), takes under a second.
   A cut is searched just as before. This needs Linux and TCP's timestamps. The TypeScript client is unchanged and was not run: it keeps its oldest dial, for 12 s in all.
2. **The cap on TCP's back-off stays above twice the link's round trip.** It was always 1 s, so behind a longer queue each packet went several times. A cut yields no samples, so it leaves the cap at 1 s.

The slowest delivery in seconds, with seeds 1 to 3, in turn with 0.11.0 on an idle machine. No run lost, repeated or misordered a message.

| case | 0.11.0 | both changes |
| --- | --- | --- |
| `jam`, a queue of 4,000 | 107, 107, 107: until the limit was lifted | 69, 76, 74 |
| The same with Go phones | 107, 107, 107 | 74, 81, 74 |
| `jam`, a queue of 1,000 | 63, 63, 61 | 42, 50, 48 |
| `weak-host`, two rounds | 7.2, 7.4, 7.8; 5.7, 9.7, 8.0 | 8.3, 8.3, 6.9; 7.3, 7.5, 6.6 |
| `choke` | 13.4, 14.3, 13.2 | 12.9, 13.4, 13.4 |
| `freeze --short-of processor --regions` | 3.0, 2.5, 2.4 | 2.5, 2.4, 2.5 |

Twenty of those seconds are the choke itself. With a queue of 4,000 the first change alone had let only some peers in after 90 s, and the second cannot help where nothing connects. The gain with 1,000 is the second's, since dials connect within 2 s there. Those were single runs on a busy machine.

Real hosts are short of processor time, so `jam` also ran with `--short-of processor --packet-cost 65us` and 700 peers a host. Over 110 s means that only the lifting of the limit ended it.

| the host's share; its queue | 0.11.0 | both changes |
| --- | --- | --- |
| 40%; 4,000 | 112, 111, 111 | 72, 78, 87 |
| 60%; 16,000 | 117, 117, 116 | 67, 74, 79 |
| The same with Go phones | 124, 121, 120 | 89, **117, 121** |
| 40%; 16,000 | 120, 119, 119 | **120, 119, 119** |

**So the deepest queues still jam for good.** I did not trace those runs. I expect that their round trips pass the 12 s. In these cases 65 to 230 sends or reads of each run, in both builds, had no answer in time.

Fifty seconds of `commonhall` on bridges of 0.85 cores had 231,296, 53,793 and 6,557 late before, and 2,983, 56,736 and 9,485 after, so that collapse is no different.

**Costs.** A cut that begins within 20 s of a jam can cost a peer 20 s, as one in a crowd does. A link whose round trip is over 0.5 s resumes later after a cut.
Asking the kernel for the round trip at every fourth read or write seemed to cost 5% of the rig's processor time. At every eighth, by a raw call, the cost did not show (653 against 664 s).

## Wrong guesses, and what is left

- I first followed the kernel's own timeout, which is the mean and four times the spread. By my reading, one long sample after a one-way cut would raise that for many seconds, so the mean alone is used.
- I first took any late connection for a jam, unless another followed within 2 s. A tester showed that [a cut which blinks](bugs/flap-passes-for-jam.md) does that too. The tables are of that form. With the kernel's round trip in its place, single runs of their first two rows gave 75 and 69 s.
- An earlier form gained little, because a guest was given up after 2 and 4 s while other seeds were untried.
- The host needs 50 s after the choke to get all its peers in. Each of a dial's round trips takes up to 8 s, and they all learn of the jam together.
- A peer that has no map yet makes no patient dial. It has only one under way.
- [On real hosts](the-last-million.md) a jam could not be made on purpose, and an eighth showed no gain. In the whole, a host with 72% stolen caught up.
