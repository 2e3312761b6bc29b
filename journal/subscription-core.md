# One subscription core

**The problem.** The simulator ran the product's cores for sending, meshes and failover, but read through 223 lines of its own. A model-run review pointed out that this imitation
knew nothing of the proof against a rolled-back window, of stalled channels, or of resets as events. So no simulated fault ever reached the code on which exactly-once delivery rests.

**The choice.** `internal/peer/reading` now has the subscription, and the ranges of a download, without IO. The public package drives it with goroutines, and the simulator with events.
A simulated application takes the core's events and checks each against what was saved, by the chain hash at both ends of a run. It must also end at the head's hash, and have been told that it caught up.

| question | chosen | the other way, which was weighed and not built |
| --- | --- | --- |
| Which lock guards the core | One of its own, taken after the peer's | The peer's lock alone is simpler, but a reader would take it for every message |
| What a simulated page carries | Its range. The peer fills in real records from the run's log, and all peers share one chain of empty records for a backlog | Real frames would have every peer hash its whole backlog |
| A read's patience, places and credit | They stay in each driver | They are woven into the goroutines that check pages, and overload work is about to change them |

So the simulator still has short copies of a read's timers and of a bridge's paging. Its peers start only from cursors, and are never denied; the tests in `test/client` cover the other starts.

**What changed in the simulator's results.** A start now first finds its places, and brings pages with them only if they are few, as the product always did. That reshuffles every seed.
The test that expects `crowded-door` to be late ([K27](bugs/K27.md)) was then on time with both its seeds. The first suspicion was that readers now counted as caught up later, and so hid late deliveries.
But 38 of 64 seeds broke a promise before, and 32 after. Over 48 of them, the median of each run's longest wait was 12.4 s before and 12.5 s after. The test got three more seeds.
The reshuffle also showed a fault of the simulator: a start on an old disk kept an index into the images that it had replaced.
