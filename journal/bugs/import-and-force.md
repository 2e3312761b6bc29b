# A force in the middle of an import closed the network for good, or brought deleted text back

**State:** fixed

**Found** by trying forces and restores on real processes, from copies of before, during and after an import.

| what happened | cause | fix |
| --- | --- | --- |
| After a force from a copy with a part of the import, no run could finish it | The force saved the deletions that it owed, which took numbers that the file needed | A closed shard leaves them to its leader, once it has opened |
| A message that users had deleted came back with the second run | It got a new random salt, so its tombstone did not cover it | Salts follow from the file's content, by a hash that no bridge has |
| Such a message could be read for about a second after the second opening | The leader saves its deletion only then | After an import that follows a force, a seat serves clients only once it has honoured its whole set of deletions |
| A force that lost the whole import, just before the opening, let the command report success | It looked only for closed shards | It checks each shard's count again |
| `network recover` waited without end for a closed shard, and blamed other bridges | No copy can be compared with it | It says to run the import first |

A shard that has lost the import's first step refuses the file, and the network must be created afresh. A copy from after the import restores it whole.
The first force also saves a deletion by `operator` for each message that the file gave as `deleted` with no deletion of its own. That is left, since it changes no count of posts.

As after any force, a deletion that only an absent bridge knows of is honoured once that is back.

**Cost.** After an import that follows a force, a seat serves clients later, once it has honoured its deletions. The command checks each shard's count once more. Neither was measured.

**Tests.** `TestAnImportThatAForceHasReopenedBringsNoDeletedTextBack` failed first for each of the first two causes, `TestAnImportThatAForceHasLostWholeIsRefused` for the fourth, and `TestAnImportGoesOnAfterAForceThatLosesSomeOfIt` for the fifth.
`TestNoReadGetsDeletedTextAsAForcedImportOpens` failed first for the third, in 2 of 4 runs.
`TestAnImportGoesOnAfterARestoreOfABackupFromItsMiddle` and `TestABackupFromAfterAnImportRestoresItWhole` have the restores.
