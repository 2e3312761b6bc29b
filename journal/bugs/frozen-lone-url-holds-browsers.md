# When a shard's only bridge with a URL freezes, its browsers take up to 40 s to leave

**State:** open

**Found** by a model-run tester, in 7 of 7 runs. After a kill they take under 3 s. `network check` warns of such a shard.

**Cause,** by reading. The dialler tries other shards only once it has no link, and the silent one lasts until it times out.

**Left.** No fix was tried.

**Test.** "a client looks for another shard while its only bridge with a URL is frozen", in `dialler.test.ts`, is expected to fail.
