# Deliveries are late when four bridges split two and two

**State:** open

It was found by reading: slack keeps a large shard's peers from their third seat for some seconds ([strain](../strain.md#what-still-fails)). It had never been run.

The simulator shows it, and it is wider than was thought. With 3,000 peers one run took 6.4 s. With only 160, five of eight seeds were late, by up to 10.4 s over 2 ms round trips.
A lost seat that small makes no slack, so there is probably a second cause. In the slowest runs the post was saved in time, and then reached a reader late. That was not traced, and no fix was tried. Nothing was lost, repeated or misordered.

Test, expected to fail: `TestKnownLateness/K33` in `test/sim`. To trace it: `shardline-lab simulate --scenario bridges-split --seed 6 --peers 160 --shards 2 --bridges 4 --warmup 15s --duration 40s --watch peer-101`.
