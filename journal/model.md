# A model of seats, marks and learners

## The problem

The rules by which a shard survives a disk that has gone back are easy to weaken by argument. Drafts that looked right lost messages in histories of 13 to 23 steps, which no scripted test would have tried.
The simulator runs the real code, but its random faults seldom line up so.

## What was built

`test/model` has the rules alone, in about 100 bytes of state, and shares no code with the product. It checks them in three ways.

| way | bounds | time |
| --- | --- | --- |
| Every state, in `go test` | Two terms, two changes of seats, two rollbacks, not all together: 0.3 to 1.4 million states each | Seconds |
| The shortest loss for each of 17 weakened rules | The least that each needs | Seconds |
| Seeded random walks | Five bridges, four terms, six changes, four copies, four rollbacks | 4,000 in `go test`, and a million with `-deep` |
| Every state, with `-deep` | Up to three terms, four changes or three rollbacks: up to 286 million states each | About half an hour on one core |

An earlier model also had two rival designs, which lost and were left out of this one. Moves that are decided outside the log lose a message to one rollback in 12 steps.
Witnesses that vote lose to one rollback in 12 steps, and are safe only with crash vectors, witnessed elections and roll calls of their own.

## A wrong guess: a learner may copy anything

A learner counts for nothing and calls the roll before it votes, so it seemed that its copy could not matter. The first model let it copy any prefix of any seat's log, and the exhaustive search, with two changes of seats, found no loss.

The random walks did. With a third change, a learner that has been filled in and not yet heard so copies its own later `Vacate`. It then starts under the record of its `Fill`, is elected, and counts itself as one of the two copies of that `Vacate`.
The pair that remains has one copy between them, and one rollback loses it. A copy of committed entries loses too if it comes without its seat record.

So a copy has only committed entries, and never a later change of seats than the record that the learner has stored. The product reads a snapshot at a transfer's end, so [its sender checks again](transfers.md) after reading.
The lesson is that bounds which suffice for each rule alone can be too small for a new one beside them. That is why the walks stay.

## Left out

Reads, bans, forces, timers, writes that are not yet synced, and requests that outlive their sender. The simulator and the tests on real processes cover those.
