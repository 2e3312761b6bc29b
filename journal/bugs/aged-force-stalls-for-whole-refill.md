# After a force, a shard stays down until all of its history has been copied

**State:** open

**Found** by a model-run tester of old stores, on the real programs. No post was saved for 0.8 s with 10 MB, 17 s with 1 GB and 99 s with 3.2 GB, although both survivors had the same copy. Nothing was lost.

With 0.11.0 and 1 GB that had been imported with a year's dates, it was [103 s, and a refill ran at about 20 MB/s](../the-last-comparison.md). Why that store is slower was not traced.

**Cause.** The chosen survivor first reads all of its copy twice, which took 21 of the 99 s. The other seats then discard their copies, equal or not, and nothing commits until one of them has been refilled from nothing.

**Tried, and not in.** [The unreleased work](../forced-copies.md) built what follows, and its forces took 2.4 s. It also caused three bugs of its own around the spares, and has not been brought over to a store that has since gained sifting and state. A seat could keep the records whose hashes lead to the survivor's heads. That needs a new stored step, which turns a copy into staged records and outlasts a crash. Spares and the recovery of damaged folders would have to understand it.

**Tried again, and undone.** [Keeping the shared posts as staged records](../kept-posts.md) needed no new stored step, and took the stall from 27 s to 11 s with 1.5 GB. It caused three bugs, one of them a wrong answer.

**Test.** `TestAForceFromEqualCopiesSavesPostsWithoutAWholeRefill` is expected to fail. It counts the bytes that are copied before the first post, so it needs no large store.
