# Bridges without a seat could confirm a revocation

**State:** fixed before any release had it, apart from a limit

**Found** by a model-run tester, by reading, and then reproduced on running bridges.

**Cause.** A revocation succeeds once two holders of every shard have saved it. The caller took the newest seat record that any answering bridge had, or else the map's seats. Either can be wrong about a move.

- A bridge was cut off while its seat, and then a second one, moved away. Its old record beat the newer map, so it and the other former holder confirmed a revocation. No disk had failed.
- A newcomer that had not reached the shard, and a holder that had lost its disk, both repeated the map. They confirmed a revocation while the other two holders ran the shard beyond a cut.

In both cases the call succeeded, and the bridges that ran the shard did not have the ban. The same mix of map and record also made a revocation fail, when one holder was frozen during an epoch's first move.

**Fix.** A bridge without a record now says so, and one with a record says whether its seat is in touch with a quorum. Without such a word since the map's last move, only the holders that the map seats and is not moving in count.
A starting bridge counts in the same way when it takes the word of two holders.

| other option | why not |
| --- | --- |
| Count only seats that are in touch | One stalled shard would fail every revocation, even with all its bridges running. |
| Never count either bridge of a move | One fault during a long copy would fail every revocation. |

**Cost.** A revocation can fail while a shard is both stalled and moving a seat. It holds wherever it has reached, and can be repeated.

**Limit.** If neither the caller nor any bridge that it reaches has heard of a move, two former holders look just like present ones whose third is down. That takes a caller with an old map, and a host that has gone back or a second bridge that missed the move.

**Tests.** `TestFormerHoldersConfirmNoRevocation`, `TestALearnerAndAnEmptyDiskConfirmNoRevocation` and `TestALeavingHolderConfirmsARevocationBesideOneFault`, which all failed first.
