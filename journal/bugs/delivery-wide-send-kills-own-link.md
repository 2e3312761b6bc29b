# Large posts to many shards make a peer close its own link over and over

**State:** fixed

**Found** by a model-run tester of delivery, on the real programs.

**Cause.** A home with nothing in flight could always send one more, of any size, so 90 homes overflowed the link's queue.

**Fix.** Beyond 6 KiB each, homes take turns at [up to 4 MiB](apps-slow-uplink-sends-collapse.md), of which stalled ones get a quarter. A home's silence does not count while large sends ahead of its own are being answered. Counting only what is in flight failed beside stalled homes: attempts that were given up still stood in the link's queue, 13.7 MB of them. So the link's real backlog counts too.

**Cost.** A send that has had no turn in 10 s is refused.

**Test.** `TestLargeSendsToManyHomesWaitTheirTurnAndAreAllSaved`, which failed first. The find's 150 posts are saved in 1.6 s.

**In TypeScript** the socket takes any amount, so the same mistake showed otherwise: attempts stood there until they had expired, and their homes took the wait for silence and sent them again. On real bridges with 128 shards, behind a shaping proxy, with posts of 100 KB and one run each:

| link | before | now |
| --- | --- | --- |
| 16 Mbit/s, 150 posts | 23.6 s, 44 MB sent | 8.6 s, 15 MB |
| 4 Mbit/s, 150 posts | 40 saved in 95 s, 35 dials | all in 32 s, no dial |
| 1 Mbit/s, 40 posts | 17 saved in 95 s, 24 dials | all in 33 s, no dial |

A ping now follows each 32 KiB, and its answer tells what has crossed. Homes take turns at what the link has carried in the last second, or 160 KiB. That costs a ping and its answer for each large post. My first form left pictures waiting behind a primary that was heard but deaf, since no room meant no hedge. So a full link that answers no ping now counts as silent. Tests: `sdk/js/test/wide.test.ts`.
