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

No figure comes from 192 real bridges. On one shared machine the old code never became ready, and the new code's run was cut off in its audit.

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

Pages come from the feed's last two minutes if that holds the head that the home named. A returning leaf with four channels now makes one read, not two. From its dial until
it has all, both ends write 7 times where they wrote 14, and the floor is 5. The first form of that skipped messages after a lost ID's reset, which the audit found.

## Starved bridges

Three bridges share one core, with 145 posts a second, and four fifths of the peers return to 1.1 MB each. One run a row, on a machine that others kept full.

| returning | change | those who stayed: p99; slowest | all caught up | run queue |
| --- | --- | --- | --- | --- |
| 3,200 | None | 2.4; 3.9 s | 46 s | up to 280 ms |
| 3,200 | Every paced page yields the processor while it holds the turn | 1.6; 4.7 s, and one returned peer waited 16 s | 45 s | up to 60 ms |
| 3,200 | **Only a large read's pages yield, before the turn** | 1.7; 3.8 s | 42 s | up to 35 ms |
| 6,000 | None, with the door sized for 32 cores | 21; 35 s | 205 s | not taken |
| 6,000 | None | Collapsed, and was stopped | | 100 to 800 ms |

The target of 2.5 s is missed. With 6,000, history is not the load: at most 21 large reads were ever inside. The first two seconds bring 1,500 callers to each door, the run
queue passes 400 ms, quorum checks take seconds, and those who stayed begin to move and to dial. Both of those runs came before peers damped their moves.

## A saved post

At 3,000 posts a second on four bridges a post costs about 830 µs, with no hot spot: system calls 27%, the scheduler 14%, allocation 10%, the memtable's searches 10%.
Three attempts, each side by side with its base on a full machine:

| attempt | processor time | verdict |
| --- | --- | --- |
| No repeated answer to an append | −1% | Kept: it is eight lines, and a quiet machine gave the prototype 4 to 8%. |
| Pings answered without a hand-off (4ec3ebe) | +1%, with 1,500 peers | Reverted. |
| 3 ms between a leader's entries | 0 and −5%, with 15 to 23% fewer writes | Dropped: a shard of the million has 23 posts a second, so it would only add to the wait. |
