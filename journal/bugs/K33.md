# Deliveries are late when four bridges split two and two

**State:** open

It was found by reading: slack keeps a large shard's peers from their third seat for some seconds ([strain](../strain.md#what-still-fails)). It had never been run.

The simulator shows it, and it is wider than was thought. With 3,000 peers one run took 6.4 s. With only 160, five of eight seeds were late, by up to 10.4 s over 2 ms round trips.
Nothing was lost, repeated or misordered.

**Cause,** the same in the three slowest seeds that were traced, and it is not slack. Each half has the quorum of one home, so no bridge reaches both. A peer gets all its channels from one primary, and finds that and its standby each stale for a different home.
Neither is better, so it stays, and half its channels wait for the heal.

**Why it was not fixed.** No choice of primary can help, and no bridge has a way round the split. A peer would have to follow some channels at its standby, with a second mesh and second beats, in Go, TypeScript and the bridge. That is a new design.
Changing primaries every two seconds would instead cost each peer a dial and a join of all its channels that often.

Test, expected to fail: `TestKnownLateness/K33` in `test/sim`. To trace it: `shardline-lab simulate --scenario bridges-split --seed 6 --peers 160 --shards 2 --bridges 4 --warmup 15s --duration 40s --watch peer-101`.
