# One bridge down while a second restarts stalls the shard, with two sound disks up (K19)

**State:** fixed, once the dead bridge's seat has been vacated

**Found** by a model-run tester of the clients' records, on the real programs.

**Cause.** A restarted seat needs an answer from both others before it votes, since its own disk may have gone back: see [recovery](../recovery.md).

**Why one answer will not do.** Take two scenes, in both of which C is cut off for a while, and then A dies and B restarts.

1. Nothing was saved meanwhile, and B has its own disk.
2. A and B saved a message meanwhile, and B's host is back from a snapshot of before.

B's disk, its witness and all that C has heard are the same in both. A rule that lets B and C go on in the first loses a saved message in the second, to one old disk. That also rules out what
the find suggested, to trust the witness and the note of what all three had synced: both go back with the host.

**Tried, on paper.** In the find's own scene C was never cut off, so more could be known there.

| idea | what decided it |
| --- | --- |
| C vouches for B, having been in touch until B's link closed. | A closed link is no proof of death. B may have gone on with A for any time after that, and A's silence at C proves as little. |
| B promises C to have no more to do with A's process, once that looks dead. C can then vouch alone. | Safe for the log, as far as we can see. But if A was only cut off and C then dies, A and B stall, where today they go on. It trades one stall for another. |
| A bridge that is stopped in order tells the others its last term and entry. | Safe for the log too, and stalls nothing new. It does nothing for a kill, a crash or a power cut, so the find would still show. |

**Fix.** The second idea, made part of the log: the leader [vacates](../seats.md) the dead bridge's seat, at once if its host refuses links and after 30 s of silence. From then on no message can be saved with that bridge, so one holder's answer is enough for the other.
Restarts are far more common than a death at the end of a long cut, so we took the trade.

**The limit.** If the second bridge stops before the `Vacate` is committed, the two scenes above still look the same to B and C, and the shard waits for the first bridge or for a force.

**Tests.** `TestBesideADeadBridgeEachOtherCanRestart` has real programs and clients, and `TestBesideAVacantSeatASecondCanRestart` adds old and empty disks. `TestARestartBesideADeadSeatLooksLikeAMachineThatHasGoneBack` plays both scenes of the limit,
and `TestTheStallOfASecondRestartEndsWithTheDeadBridgeOrAForce` both ways out.
