# The audit on real machines

**Decision.** Records from several machines are merged with a stated slack for their clocks, which are compared before and after a run.

## On eight machines

These are the real runs of [the second audit](audit-phones.md#the-second-audit). Both runs had the product of 6d29c3d, and neither passed as first checked.

| Run | Posts, deliveries | First verdict | Cause | Without that cause |
| --- | --- | --- | --- | --- |
| 1 | 92,135, 4.8 million | `on-time` 4,496 times | [The phone without its grant](audit-phones.md#the-second-audit) | With those two stretches of 6 s excused, all held; at most 3.8 s |
| 2, with that mended | 74,984, 3.9 million | `heads`, `history` and `position` 31 times | One load's clock drifted from 42 to 55 ms ahead of another's, past the 50 ms of slack | All held; at most 2.8 s |

A probe after run 2 measured 59 ms. Taking that off as a constant held at 50 ms of slack but not at 5, which showed the drift.
The offset for each 10 s is the median gap between two machines' first sightings of a message. With that taken off, the record
held at 5 ms. `audit check` could do this itself, and would then need no `--slack`.

A third run, at 4525f26 with seed 21 and the clocks set alike first, held every promise as first checked: 75,107 posts and 3.9 million
deliveries, the slowest 1.36 s. On one machine, all 36 scenarios also held at that commit.

## Eight machines, with the witness and an overload

Three runs at each of two commits, each on a new network: the faults of the manual, a run of power cuts, and an overload.

| Run | Commit, seeds | Deliveries | Slowest timed | Verdict |
| --- | --- | --- | --- | --- |
| The manual's faults | 9c1ba98, 87 to 89 | 5.1 million | 1.86 s | Held |
| | 2d8e126, 97 to 99 | 5.3 million | 2.81 s | Held |
| Power cuts | 9c1ba98, 81 to 83 | 2.2 million | 1.41 s | `answered` 110 times, `available` 315. The auditor's script killed all bridges for 113 s, until after the loads' end. |
| | 2d8e126, 91 to 93 | 2.6 million | 1.41 s | Held |
| Overload | 9c1ba98, 84 to 86 | 1.5 million | 26.8 s | `on-time` 32,031 times, `available` 277, `answered` 1 |
| | 2d8e126, 94 to 96 | 1.6 million | 28.6 s | `on-time` 36,939 times, `available` 285, `answered` 6 |

No run lost, repeated or reordered a message. At each commit all bridges lost power 14 times under load, and 3 times at their first
start, and no shard waited for an operator. At 9c1ba98 the script started three of five emptied bridges before the killed one had let
go of its port, so those three stayed down until the next power cut.

The overload offered 9,600 posts of 1 KB a second to disks capped at 4 MiB/s, which saved 8% of them. One leader was frozen, and one killed.

| Finding | 9c1ba98 | 2d8e126 | Cause |
| --- | --- | --- | --- |
| Flooders' sends saved after 5 s | 1,025, at most 11.3 s | None, at most 3.6 s | The stake lapsed while the home was silent, and one peer put 1,030 posts in doubt. Mended in 2d8e126. One run each, so the unit test is the proof. |
| Late deliveries from polite Go senders | 67, at most 7.5 s | 79, at most 5.1 s | At 2d8e126 they were 2 s old at the freeze, and then had no leader for 2.4 s. Why they were that old is not known. |
| Refusals after the overload | For 13 s | For 17 s | By reading only: the ceiling creeps up, and each refusal puts off its lifting. |
| A phone's post delivered after | 26.8 s | 28.6 s | Not traced. It retries by itself, so the checker times it from the first call. |
| The killed bridge had not started after | 21 s | 21 s | Not traced. It started once the cap was lifted. |

## At 50fafd8

Four bridges and three loads on their own machines, for 225 s: power loss on one bridge, a freeze, a bridge and then a load cut off, an emptied disk, and power loss on all four, twice.
Every promise held: 41,789 posts saved, 2.1 million deliveries, the slowest in 1.35 s, and 0.36 s to return from the cut. It left out the one-way cuts, the drains, the replacement, the restore and the overload.

## At e0d0e3b

The same machines and faults for 200 s, with one power loss on all four. Every promise held: 37,332 posts saved, 1.9 million deliveries, and the slowest in 3.2 s.
