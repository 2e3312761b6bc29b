# A force gave up messages that another damaged seat could read

**State:** fixed

**Found** by a model-run tester, who flipped bits in restored backups. Two copies had one bad block each, side by side. The force said that no other seat had the survivor's part, and `--empty` gave up 28 messages. The same happened beside a seat that had them in a `damaged-N` folder.

**Cause.** The lending seat took a failed scan for a whole answer, and never looked in its folders. A survivor that recovered its own folder asked nobody. A hole was filled only from its ends.

**Fix.** A seat lends from its folders too, and reads its tables block by block once a scan has failed. Any other error, such as a folder that cannot be listed, leaves the answer unfinished, and the survivor asks again. A recovery asks both seats and reads all its own folders. The survivor keeps every value that is offered for a place, since a folder may have another history. Before it gives a hole up, it keeps each record inside whose ID is under its own send key.

**Options.** Reading single records from both ends missed what lay between two bad blocks. Writing the inner records at once was rejected: a folder from before an earlier force has other hashes, which would keep a sound seat's records from fitting. So they join the chain in the same step as the lost records.

**Tests.** `TestAForceGivesUpNothingThatADamagedSeatCanRead`, `TestAForceKeepsWhatASeatHasBetweenTwoPartsThatAllHaveLost` and `TestAFolderThatCannotBeListedDoesNotPassForEmpty` failed first.

**Cost.** A lender opens every file of its folders for each request. Giving up takes one more round of requests, and a recovery with holes waits for both seats. The number of messages that the force names beforehand can be more than it gives up. A seat of 0.8.2 still lends too little.

**What failed.** The tests first flipped bits in the middle of blocks, and timed out with 45 of them on three cores under the race detector. Each read that fails has Pebble search the block for the bit. They now flip one near the start of the same blocks.
