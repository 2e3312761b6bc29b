# Feeds: one write a tick between two bridges

**Problem.** With 192 bridges, each probed 128 homes five times a second, each probe had its own quorum check and answer, and each post was a write to every follower.
A prototype of the million counted 2,500 writes a second from a bridge, and its machine was 36% busy with no post at all. In a storm each read asked each of its homes.

## Who starts the write

| Option | Writes a second, idle | Verdict |
| --- | --- | --- |
| Probe five times a second, answered at once (before) | 1,280 by arithmetic | |
| The follower probes just before its tick, and that brings the one write | 640 by arithmetic | Not built. It is the simplest, but half its packets say nothing. |
| The probe is a standing order, renewed every 2 s | 384 by arithmetic | Built. |
| The same, and each bridge picks sources that serve it two homes | **189** in the model | Chosen. A bridge reads 128 homes from about 72 bridges. |

A standing order needs no common clock. The seat knows that the follower's clock is at least a probe's stamp plus the time since that came, and dates its quorum check so.
It brought one new hole: a seat that is heard but cannot hear would vouch for a feed whose `Follow` it never got. So a word counts only up to the oldest probe that it has not echoed.

## What waits

`BenchmarkTheMillion` in `internal/bridge/feed` runs the real readers and sources of 192 bridges with the million's channels and rates. It leaves out sends, acks and Raft, which
are about 200 writes a second by arithmetic, and guesses that a bridge has ten members of each mid-sized channel.

| | feed runs taken | writes | quorum checks | p99 to the bridge's push: under 100 members; under 1,000; larger |
| --- | --- | --- | --- | --- |
| A bridge's second | 569 | 382 | 10 | 1; 198; 425 ms |

Holding only the channels that wait for rounds would not have been enough: most runs are of channels of 100 to 1,500 members, which are cheap for peers and dear for bridges. Those
leave every half tick, which their 300 ms allow. A channel that a seat feeds to fewer than eight bridges never waits for that, so small networks lose nothing.

Seats do not announce each other's failure to followers. A word is missed within 650 ms, which is sooner than the election that a frozen leader needs.

## What went wrong

- **Peers moved to the failed bridge.** Its own seat's last word reached it up to a tick after the fault, so it looked fresher than the bridges that had lost it, and a read
  took 3.9 s. A standby now names every home that is at all overdue, while a primary waits 650 ms more.
- A peer that had just dialled a standby waited for its stale primary's next beat before it compared the two: 5.3 s over 300 ms round trips.
- The write was aimed by a round trip that included the quorum check, so far bridges got it most of a tick early.

## Reads

The design had reads share the feed's confirmation, and be resolved from memory. Not built: all of a home's reads that come between two turns share one `Locate`, which costs the
same packets, and leaves resets, retention and time bounds to the home's code alone. A home's turn comes every 3 ms for each far home, so 5,000 reads in a second took under 420 requests.
The price is that one reader who asks one thing at a time gets about 300 answers a second from a large network, and a third read of one home in a row waits up to a tick.

Pages come from the feed's last two minutes if that holds the head that the home named. A returning peer with four channels now makes one read, not two, and gets spans, pages and end
in one write, where it got six. The first form of that skipped messages after a lost ID's reset, which the audit found.

