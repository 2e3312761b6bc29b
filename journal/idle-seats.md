# Sharing packets among idle seats

## The problem

Twelve idle bridges with 128 shards took 1.67 cores, against a target of 0.4. **That is still missed, and nothing here has landed.**

By the code, an idle shard makes about 180 messages a second: 40 for Raft's heartbeats, 60 for the [jury's](seats-judge-seats.md) timings, and 80 for the quorum checks that each seat makes for its feeds twice a tick.
Each was a write, a read and a turn of a seat's loop. In a profile, writes were 13%, reads and decoding 15%, waking threads 21%, and the seats' own turns 31%. No part of a turn was over 5%.

## What was tried

[The patch](idle-seats.patch) has a bridge's seats tick at the same instant, and make their quorum checks together. On a bridge with eight seats or more, one that has not written to its log for a second leaves its messages in the link for 2 ms.

Twelve bridges shared four cores, in three runs of each build in turn:

| | cores | TCP segments a second |
| --- | --- | --- |
| 08506936 | 2.94, 2.44, 2.28 | 36,200; 37,200; 37,400 |
| With the patch | 2.54, 2.34, 1.84 | 17,900; 19,400; 19,400 |

Without the common quorum checks, six bridges with 64 shards did about as well, in two rough runs.

So packets were the smaller part. The patch also adds up to 8 ms to a read of an idle shard, and a bridge of the million has two seats and would gain nothing. It has not been through the fault tests.

## What would reach the target

Fewer messages, not fewer packets. A quorum check could ride on the heartbeat, and one timing between two bridges could serve all the shards that they share. Idle shards could then rest on one heartbeat between two bridges.
Each of those changes how a fault is found. The cost of a saved post was not worked on here.
