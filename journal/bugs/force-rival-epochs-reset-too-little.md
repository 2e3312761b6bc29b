# After rival forces or a second restore, a reader kept lost messages and skipped saved ones

**State:** fixed

**Found** by a model-run tester, who had readers leave in every epoch with every kind of place, and compared their copies with the channel when they had come back.

**Rival forces.** Two operators forced one shard, so both sides had an epoch 1. After `reconcile` and a force, a reader of the dropped side was reset to the last message of "its" epoch before its own time.
That was a message of the other side. It kept one that was lost, and never got the one in its place. Tails had the same fault.

`reconcile` now writes the last epoch that both sides may have begun into the map, as `rivalled`. A reader from such an epoch goes back to what both sides share, unless its cursor or ID is that of a message which the channel has.
A reader whose ends show that its epoch began elsewhere is treated alike, which covers a force that was dropped from the map.
A random tag among each epoch's ends was the other way, and was not built. It needs no `reconcile`, but helps no reader that holds only an ID.

`reconcile` also chose between the sides by itself if one had forced more often than the other. It now stops the shard whenever both have.

**A second restore.** A force takes the epoch before it for one that never began if the survivor still has an earlier copy, and no bridge knows better. That also held for a backup, restored on new hosts after the epoch had run.
If that was newer than the first backup, a reader after another shard's ID was reset too little. A restored copy now proves nothing.

**Cost.** After rival forces, a tail or a reader after another channel's ID goes back to the end of epoch 0, even if it was on the side that was kept. Without ends it goes back to the channel's start.

**A limit.** All hosts can go back to snapshots from before a force that `network check` has not recorded. They are then exactly as if that force had been cut short. If the next one begins from a later copy than the first, a reader after another shard's ID is reset too little.

**Tests.** `TestRivalForcesStopTheirShardWhenTheyMeet`, `TestReadersOfEveryEpochOutlastRestoresFromAnOlderAndThenANewerBackup`, `TestAReaderWhoseEpochBeganElsewhereThanTheShardsGoesBackToWhatBothShare` and `TestAMergeStopsAShardThatBothSidesHaveForcedHoweverOften`.

**Since then.** `TestAMergeStopsAShardThatBothSidesHaveForcedHoweverOften` went in 8b6b76a7, when the map became [facts that merge](../map-facts.md).
