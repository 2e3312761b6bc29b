# How far an erasure reaches across epochs

**This design was undone before its release,** and is kept as [a patch](erasures-across-epochs.patch). A model-run tester showed three ways in which it [deleted saved posts](bugs/erasure-fix-deleted-later-posts.md).
One of them has no mend that I can see, and a missed erasure can be repeated, while a deleted post is gone. Erasures keep the operator's time, which tells them from the notes of 0.9.0.

**The problem.** An erasure reached its own epoch and the lower ones. Two histories leave the same data: an erasure of epoch 0, and a post of epoch 1 that is dated before it.
In one, the erasure was made on the old side of a partition, after the post ([which must go](bugs/erasure-misses-higher-epoch.md)).
In the other, it was made before the force under clocks that were ahead ([and the post must stay](bugs/operator-erasure-dated-ahead-deletes-later-posts.md)). So a fix needed new facts.

**The rule.** An erasure reaches a higher epoch only if that began without knowing of it, and only up to the earliest of three times: its shard's, the operator's, and the shard's when it first met the erasure.

- The command sends its own time, and the leader keeps that in the erasure's unused sender.
- A survivor notes in the set, for each erasure that it has, where its copy ends. A running seat notes its place when a dated erasure of a lower epoch first comes. The earliest note in the copy's own history counts.
  At first any note did. A model-run tester then forced the old side too, whose note hid the erasure from the other side.
- Whoever finds that an erasure reaches further adds an ordinary erasure of the higher epoch. So purges, siftings and earlier releases need no new rule.

The notes have the form of aliases, which every release keeps and passes on. No format number changes.

| option | why not |
| --- | --- |
| Only the operator's time | On one machine, or with one time server, it is as wrong as the bridges'. Hosts whose clocks go back with a restore would also lose later posts. |
| Only the survivor's note | An erasure's only keeper can be away at the force, and forces by earlier releases left no notes. |
| Comparing with the time of the force in the map | The map has only the last force's. |
| A wider `Reaches` | Eight callers would each need the shard's history. |

None of these was built.

**What it cannot do.** An erasure by 0.11.0 or earlier has no date, nor has the copy in the operator's folder, whose format is unchanged. Those reach no higher epoch, as before.
Nor does one whose own side was then restored from a backup from before the two sides parted, since that side's note fits both histories.
A later post is wrongly deleted only if three things meet: the force is run from a folder that lacks the erasure, every bridge that has it is away then and returns, and either the new epoch's clocks are behind, or the operator's and the old epoch's were all ahead.

**Cost.** One row in a shard's set for each erasure, at the first force after it.
