# Rounds

## The problem

At 356f9af a packed peer cost 8.8 times a bare relay doing the same work (`shardline-lab floors`), and the machines ran out of packets before anything else. Every message was its own
write, ACK and signature check on every hop, so a peer's cost grew with its posts. The rules for strain, which sealed less often once peers complained, came too late and fed on their own delay.

## The design

A bridge signs the heads of all channels that are due in one Merkle tree, and writes once to each peer. A relay passes a round on in one write. A channel waits for the tick only if it is costly,
by its rate times its audience, so clubs and a first post after silence go at once. Each bridge has its own phase. Strain and gathering are deleted.

## Each step by itself

10,000 packed peers in one shard for 16 s, with a bridge frozen at 11 s; a quiet 32-core machine; seeds 8021 to 8023, the builds in turn. Writes are all nodes' together.

| build | a peer's µs a second | writes a peer-second | carried by peers | calm p99, ms | frozen: slowest, ms |
| --- | --- | --- | --- | --- | --- |
| 4d86638, before | 1544, 1321, 1235 | 10.6, 9.6, 9.6 | 97% | 59, 42, 42 | 1366, 1283, 1274 |
| 5d9a837, rounds (and eleven other commits, the door among them) | 1146, 1035, 926 | 6.7, 5.6, 5.3 | 96% | 426, 410, 410 | 1514, 1421, 1629 |
| 08bc56a, [wide trees and no lazy edges](mesh-cost.md) | 951, 763, 802 | 5.3, 4.9, 5.2 | 96% | 410 | 1430, 1704, 1320 |
| b8a65e7, [rarer beats and hints](beats.md) | 857, 839, 787 | 5.0, 4.9, 4.7 | 96% | 410 | 1313, 2052, 1417 |
| 9aad694, with paced offers, new feeds and the new sender | 578, 519, 540 | 5.2, 4.7, 5.0 | **68%** | 410–418 | **1760, 2110, 2367** |
| The same without tables for signers' keys | 578, 562, 571 | the same | 69% | 418 | 1890, 2067, 2298 |
| The same with small edges at the full pace | 672, 621, 677 | 5.4, 4.9, 5.1 | 84% | 410–418 | 1844, 2067, 2256 |

So rounds gave 22% of a peer's CPU and 42% of its writes, wide trees 23% and 7%, and beats nothing beyond noise in CPU and 5% of writes. Part of the last step's 36% is only meshes that had not formed yet.
The slowest ack in the freeze rose from 0.8–1.0 s to 0.9–1.5 s in that step, so the new sender is the first suspect for the slower deliveries. That is not traced.

**Tables for signers' keys.** A check took 31–35 µs with an expanded key, 28–31 with a radix-16 table of my own, and 19–25 with the library's table for a base point. The last is kept.
In a whole run it gives 5%, at the edge of the noise, since rounds had already removed most checks.

## The tick

| tick | the runs above: a peer's µs; writes; p99 | simulated with the million's audiences: writes; p99 |
| --- | --- | --- |
| 250 ms | 591, 543, 561; 5.3; 262 ms | 4.00; 258 ms |
| **400 ms** | 578, 519, 540; 5.0; 418 ms | 3.38; 410 ms |
| 500 ms | 541, 520, 539; 4.8; 508 ms | 3.07; 508 ms |

500 ms misses the largest channels' 500. 250 ms would meet the 300 ms for channels of 100 to 999, which 400 misses on one machine. I chose 400, because 250 costs 18% more writes with the million's traffic,
and fitting its machines ranks above the steady wait. It is `network set --tick-ms`, and a small network may well lower it.

## A phase for each bridge, or each shard

In c0a5a02 (reverted in e3b9ca9) a shard's three bridges share one phase in network time, and a bridge makes a round for each of its shards. Its feeds still come once a tick, before the first.
It was measured on b4037c3, and rebased afterwards: 10,000 packed peers for 12 s, seeds 8201 to 8203, the builds in turn, with [the heartbeat's machine and traffic](beats.md#rounds-as-the-heartbeat).

| network | phase | writes a peer-second | a peer's µs | its signature checks | a bridge's cores | p99; slowest, ms |
| --- | --- | --- | --- | --- | --- | --- |
| One shard, standbys still dialling | **bridge** | 4.07, 4.13, 4.31 | 671, 590, 542 | 1.30–1.37 | 1.38, 1.35, 1.22 | 426–434; 485–524 |
| | shard | 4.13, 4.11, 4.29 | 562, 558, 546 | 1.30–1.37 | 1.31, 1.29, 1.25 | 442–451; 504–523 |
| Four shards on four bridges | **bridge** | 3.61, 3.59, 3.74 | 428, 420, 418 | 1.15–1.20 | 1.06, 1.04, 1.01 | 426; 473–492 |
| | shard | 3.62, 3.63, 3.74 | 443, 408, 419 | 1.42–1.49 | 1.07, 0.97, 0.98 | 418; 460–497 |
| The same simulated, 6,000 peers | **bridge** | 3.58, 3.56, 3.54 | | | | 418; 445–450 |
| | shard | 3.59, 3.56, 3.54 | | | | 418; 522–532 |

The bridge's phase stays. The shard's saves no write, where I had reckoned on up to 0.2: a bridge names only its own peers as parents, so in calm all that a peer gets is of one bridge's round already.
It costs some 100 lines and 23% more signature checks, probably because a channel keeps the seal of whichever shard's round came first. A seal for each shard might win those back, but no writes.

## What is left

A peer of the million makes 3.2 writes a second against a target of 2.5, and a packed peer costs 5.1 times the bare relay against 1.5. Idle, it makes 0.9 writes. The rest is one write a tick from each distinct parent, and the clubs' prompt messages.
Choosing one parent for several channels was meant to close that gap, and gained nothing in the simulator.
