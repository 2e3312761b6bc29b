# Over long round trips, followers vouched for no copy

**State:** fixed

**Found** by a model-run soak: `TestAFormerHolderDeletesItsCopiesOverLongRoundTrips` failed in one of two runs of its package. It runs on virtual time, so load was not the cause.

**Cause.** The product's. Before a holder vouches for a former seat's copy, it proves itself current, and it allowed that the 1 s of a client's read. A follower needs two round trips.
At the test's 500 ms that is a tie, so some attempts failed by chance, and the deletion came up to 22 s after the bridge's return. At 600 ms, no copy was deleted in any of five runs.

**Fix.** Work between bridges that no other seat can do instead allows 3 s. That covers vouching, sifting, help with a damaged table, the comparison of trimmed values, and the proof that a shard is whole.
Only vouching was shown to fail.

**Cost.** In a shard without a quorum, such work learns of that 2 s later.

**Test.** The same test, which now also runs at 600 ms. It passed 204 runs of 204, and the last deletion came 11.3 s after the return, of the 20 allowed.
