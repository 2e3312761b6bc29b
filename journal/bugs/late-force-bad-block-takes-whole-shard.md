# One bad block on a force's survivor stalled the whole shard, and left its messages only in `damaged-N`

**State:** fixed, apart from a limit

**Found** by a model-run tester of the later fixes, on the real programs, in 13 of 13 runs. The shard served 0 of 350 messages. Its other seats had discarded their copies, also where those were sound.
A bad block in data that the survivor had already discarded stalled its undamaged shards too, in 3 of 4 runs.

**Cause.** The others discarded a shard once the survivor had begun the epoch, and nothing verified the survivor's tables before that. When it met the block while it refilled them, no seat could supply the table, so it set its whole database aside.

**Fix.** The survivor reads and audits its copy before it begins the epoch. It keeps what it can read of a bad table, and takes the rest from any seat whose records hash to its own chain. Send keys are made again from the records.
What nobody has goes only with `--empty`, after a copy is set aside, and readers are told. The other seat with the better copy keeps it until the third has refilled, so a survivor that goes bad later can be forced again. A table whose damage no read needs is rewritten in place.

**Cost.** A force takes one read and one audit of the shard longer; this was not measured on a large store. Two seats with old copies refilled in turn, until [they kept spares](survivor-one-bad-seat-stalls-forced-shard.md).

**Second fix.** That left two losses in an only copy. Giving up a block took all of its channel's earlier messages, and damage in a table of logs or heads, or in the manifest, took everything.
Each unreadable message now becomes a lost record, and a force recovers a copy from `damaged-N`. [The decision](../lost-records.md) has the options.

**The limit.** What lay in the damaged bytes of an only copy is gone. A deletion that was only in the survivor's log is lost with its message, if no other bridge had heard of it, since nothing then says who wrote that message or under which key.

**Test.** `survivor_test.go` and `salvage_test.go`. Three failed first: `TestASurvivorsBadBlockCostsNothingThatAnotherSeatHas`, `TestALoneSurvivorGivesUpMessagesOnlyOnTheOperatorsWordAndReadersAreTold` and `TestAForceKeepsAnotherCopyUntilASecondSeatHasRefilled`. The rest were written or tightened after the fix.
In the find's script, all 350 messages of each shard are now served. With the other two disks lost, the damaged shard waits for the operator, and serves 346 after `--empty`.
For the second fix, both tests of `group/only_copy_test.go` failed before. `lost_test.go` and `recover_test.go` damage each kind of file.
`TestEveryReaderIsToldOfThePostsThatABadBlockInAnOnlyCopyHasCost` and `lost.test.ts` use the real programs.
