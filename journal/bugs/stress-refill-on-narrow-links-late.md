# A refill over narrow links makes some subscribers 10 to 14 s late

**State:** fixed

**Found** by a model-run tester of load, on the real programs.

**Cause.** In both runs that I traced, the late subscriber had just come back, and its catch-up crawled. A transfer always has a piece of 256 KiB under way, and takes its siblings' pieces for part of the path. So on 30 Mbit/s a queue of 70 to 100 ms stood for the whole refill. That alone harms nobody. But under BBR, a connection that had begun behind that queue got 250 kbit/s, while the refill took 20 Mbit/s. Other congestion controls were not tried.

**Fix.** A transfer that has found a queue, and whose window is under 1 MiB, rests at the start of every 1.5 s of the time of day: for as long as its latest piece took and 200 ms more, and for half the period at most. So all rest at once, and the queue empties. A fixed rest held on the real programs, but in the model three transfers' pieces outlasted it.

**Cost.** Such a refill, or the fetch of a damaged table, is slower. The find's took 63 to 69 s, where it had taken 53 to 63. By arithmetic it can take twice as long, where a piece takes over half a second. A bridge that refills dozens of shards at once has more pieces under way than a rest can clear, which I did not run.

**Test.** `TestRefillsLetANarrowLinksQueueEmpty`, which fails without the rests. The find's scenario, with a trace added and on four cores, was late in 3 of 7 runs before, and its slowest deliveries took 2.6 to 10.0 s. In 6 runs after, they took 1.0 to 1.5 s.
