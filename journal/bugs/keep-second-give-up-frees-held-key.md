# A second force that gave up damage freed the key that the first one held

**State:** partly fixed

**Found** by a model-run tester of [the first fix](survivor-export-fails-after-giving-up.md). After two restores that each gave up a bad block of one channel, the retry of a deleted post was saved anew, in 3 of 3 runs.
Three more cases were read in the code, and tests of the store confirm them.

**Cause.** The survivor held only the keys of erased records. The first force holds a key with a deletion, which is not one. Nor is a message whose deletion still waits in the survivor's log, and that deletion then found no target.

**Fix.** A deletion that a force made in an author's name, which has no sender, passes its key on when it is given up. And before it gives anything up, the survivor looks at what the rest of its log deletes.

**Cost.** Readers get such a deletion once more with each force that gives it up.

**What is left.** Two kinds of deleted message still lose their keys when they are given up, so that a retry is saved anew. No fix was tried:
- One that lies between two bad blocks of its channel and period. The survivor does not read there, since each read that fails can take a second.
- One whose deletion only another seat has. That can come after the giving up, so the survivor would have to remember every message that it gave up. The deletion is dropped too.

**Test.** `TestADeletedMessageKeepsItsSendKeyHoweverOftenItIsGivenUp` and `TestADeletionInTheRestOfTheLogCountsThoughItsMessageIsGivenUp` failed before. The find's script passes.
`TestADeletedMessageKeepsItsSendKeyBetweenBadBlocksOrByAnotherSeatsWord` is expected to fail.
