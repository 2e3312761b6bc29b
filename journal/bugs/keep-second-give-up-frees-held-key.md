# A second force that gave up damage freed the key that the first one held

**State:** fixed

**Found** by a model-run tester of [the first fix](survivor-export-fails-after-giving-up.md). After two restores that each gave up a bad block of one channel, the retry of a deleted post was saved anew, in 3 of 3 runs.
Three more cases were read in the code, and tests of the store confirm them.

**Cause.** The survivor held only the keys of erased records. The first force holds a key with a deletion, which is not one. Nor is a message whose deletion still waits in the survivor's log, and that deletion then found no target.

**First fix.** A deletion that a force had made in an author's name passed its key on when it was given up. Two kinds of deleted message still lost their keys:
one between two bad blocks, where the survivor does not read, and one whose deletion only another seat had.

**Second fix.** No record holds the key any more. The message's tombstone does, in [the set of deletions](../deletions.md), which lies apart from the records and merges with the other bridges'.

**Cost.** Readers get such a deletion once more with each force that gives it up.

**Test.** `TestADeletedMessageKeepsItsSendKeyHoweverOftenItIsGivenUp` and `TestADeletionInTheRestOfTheLogCountsThoughItsMessageIsGivenUp` failed before. The find's script passes.
`TestADeletedMessageKeepsItsSendKeyBetweenBadBlocksOrByAnotherSeatsWord` failed before the second fix.
