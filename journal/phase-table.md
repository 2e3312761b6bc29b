# A table of where the time goes

## The problem

The whole million can be played once. Its records had each host's busy share by second, and the stages of only the slowest deliveries.
They could not say what the busy time was, what a typical request waited for, what a returning peer waited for, or anything about the cold start but its length.
[The lab's reference](../test/lab/README.md#where-the-time-goes) defines what is recorded now.

## Choices

| question | chosen | not chosen |
| --- | --- | --- |
| How to split deliveries | One in 32 asks for its route. The record keeps sums by phase and by the power of two of the wait, so the slowest 1% can be split apart from the rest. | A histogram for each stage. Its quantiles do not add up, and it cannot tell which stage made a slow delivery slow. |
| The time among relays | The peer's own age of the batch, less the first relay's. `Route` gained `Age` for that. | The message's age at the reader, less the first relay's figure. That figure is of the batch's newest message, so the wait for the round would count as the relays'. |
| When a peer was welcomed | Its log's change of state, with the lab's dialler for the dials | Polling `Status`, which takes each peer's lock and builds its lists in the middle of a crowd |
| Packets and bytes | The busiest interface in each step | The sum, which counts a tunnel's traffic twice |
| A processor's speed | The fastest of three signature checks, in every step | One loop before the run. On one machine here a check took 39 to 85 µs within 40 s. |

## What it costs

2,700 packed peers and three bridges on six cores for 15 s, with the commits before and after in turn. Others used the rest of the machine.

| | before | after |
| --- | --- | --- |
| A peer's µs a second | 490, 542, 481 | 491, 524, 513 |
| The bridges' cores | 0.69, 0.77, 0.64 | 0.70, 0.76, 0.71 |

So any cost is within the noise. A made-up record of one of the million's hosts grew from about 140 KB to 160. That was over its test's limit, so stages are kept by channel size only in the calm, which gave 154 KB.
The report on 560 such records takes 6 s and 1.7 GB.

## A check with a known cause

3,200 peers on four hosts of one core each played `million`, and two busy loops shared the last host's core. The table named that host as the last in the cold start, the calm, the kill, the freeze and the crowd,
with 58 to 63% of its time in other programs. Its crowd took 4.1 s, and the median host's 1.1 s.

It also showed a limit. That host's deliveries waited most "at bridges", though the bridges were idle: a peer dates an arrival only when it reads its socket.
And on loopback the relays' stage can come out a few milliseconds below zero, since their ages go in steps of 40 ms by their own clocks. The table then counts it as zero.

## The lab at full size

- Making and reading one host's trace of the million takes 12.9 s on four cores, or 10.7 s through a pipe, and 0.7 GB. I left it, since starting the machines takes minutes.
- A lost machine kept all others waiting for twice the patience at each of up to four meetings, which is 12 minutes by default. Now only the first meeting that it misses waits so long. With 112 hosts and one killed, the next waited 5 s.
  The price is that a machine which was only very slow may find the bridges gone.
- Each machine asked bridge 0 five times a second whether it was ready, and that answer now syncs the disk. With 560 machines each now asks about once a second. I did not measure the harm of the old rate.
- **A failed try.** I played a small trace with 560 lab commands and 24 bridges on six cores. The commands alone take 6 ms a second each, so the cores were full, and the network fell 100 s behind.
  It showed only that the first two meetings, the records of stopped machines and the report work at that count. 192 bridges [do not start on so few cores](ten-million.md), so I did not try them.
