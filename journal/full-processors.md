# A full processor must not shut the door

## The problem

On real machines, a bridge that had just taken over 2,600 peers let in 60 failovers a second while 394 waited, though a fresh bridge of the same size let in 1,200.
With two-core bridges, `commonhall` never recovered from its frozen zone. Each survivor accepted 500 to 1,200 connections a second, and completed about 70 handshakes.

**The pace of handshakes was at its floor before the fault began.** It fell whenever the wait for a processor was over 40 ms, and while nobody waited it rose four times more slowly.
Each round of pushes makes such a wait. So any bridge whose rounds take over a fifth of its time sinks to 10 handshakes a second. A build that printed the pace showed just that on the rig, in calm.
All that was left was the allowance for an overloaded host, of about 60 a second. That is less than the phones' ordinary reconnections need, so **the callers grew without bound,** and their repeated dials took ever more of the host.

The scheduler also limited only packets. All writes that were due queued for a processor at once, where they do not merge and hold up saves and feeds. In a model that was asked for three times its processor, that queue reached 7.5 s.

## The changes

- A wait lowers the pace only within 0.2 s of a moment at which the pace was letting callers in at its full rate.
- Writes that wait in line have a pace too, which falls as the wait for a processor grows. All that are due still leave within a second or that wait, so other work cannot stop the heartbeats.
- Every 24 writes earn a handshake, where it took 128. A web caller counts as two, since it often brings a catch-up.
- A second push used to put off the one that was waiting, from 0.8 s to as much as 1.3. It no longer does.

The scheduler's model has a processor on which a write takes 0.2 ms and a handshake 2 ms. These figures are from the first form of the writes' pace, and `processor_test.go` bounds them.

| the rounds ask for | failovers let in a second, before | after | longest queue for the processor, before | after |
| --- | --- | --- | --- | --- |
| 20% | 434 | 436 | 0.11 s | 0.10 s |
| 40% | 115 | 393 | 0.17 | 0.17 |
| 80% | 39 | 283 | 0.32 | 0.11 |
| 150% | 18 | 208 | 0.56 | 0.11 |
| 300% | 10 | 181 | 7.5 | 0.07 |

The three changes were not measured apart. [Standbys](standbys.md) has the rig's figures with all of them.

## What lost

- **A fixed floor of 1,250 writes a second for each thread** is more than a small bridge can write, so there it bounded nothing.
- **A pace that follows only the backlog** adds its draining time to every write, even on a host that merely runs late. A write then waited 1.9 s in the model, where 1.6 is the bound.

## The simulator's small bridges

A few seeds of `crowded-door` kept a bridge over a second behind until the posts ended, and which seeds did changed with every edit. Counting each bridge's work by kind showed why.
Two thirds of it was Raft's messages, each charged as a packet of its own. The product merges those while a bridge is full, but the model sent them past the scheduler. It now sends them through it, and 24 seeds took 3.3 s at most.
So that gain is the model's, and not the product's. Seed 7706 had already gone from 21.8 s to 1.9 under the old model, though that may have been chance.

The same trace showed a late home being probed five times a second at all three seats, each probe with a quorum check. Backing off while the source still answers took that seed from 12.7 to 6.8 s under the old model. It was not built.

## A second look at the simulator's merged Raft messages

A model-run tester took that change out of the simulator again. One of the five seeds of `TestACrowdDelaysNobodyOnSmallBridges` then failed, with 6.8 s and 30 refusals.
On new seeds, nothing was late: 87 with the old code and model, 83 with the new code in the old model, and 82 with both new.
Without the change, the catch-up in `TestCrowds` takes 14.2 s. So that test would miss its 10 s in the old model.
