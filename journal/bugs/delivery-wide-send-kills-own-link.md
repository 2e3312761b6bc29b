# Large posts to many shards make a peer close its own link over and over

**State:** fixed

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** A home with nothing in flight could always send one more, of any size, so 90 homes overflowed the link's queue.

**Fix.** Beyond 6 KiB each, homes take turns at 4 MiB, of which stalled ones get a quarter. A home's silence does not count while large sends ahead of its own are being answered. Counting only what is in flight failed beside stalled homes: attempts that were given up still stood in the link's queue, 13.7 MB of them. So the link's real backlog counts too.

**Cost.** A send that has had no turn in 12 s is refused. In TypeScript the socket's buffer has no limit, and nothing was changed.

**Test.** `TestLargeSendsToManyHomesWaitTheirTurnAndAreAllSaved`, which failed first. The find's 150 posts are saved in 1.6 s.
