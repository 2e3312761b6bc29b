# One bad block on a force's survivor stalled the whole shard, and left its messages only in `damaged-N`

**State:** partly fixed

**Found** by a model-run tester of the later fixes, on the real programs, in 13 of 13 runs. The shard served 0 of 350 messages. Its other seats had discarded their copies, also where those were sound.
A bad block in data that the survivor had already discarded stalled its undamaged shards too, in 3 of 4 runs.

**Cause.** The others discarded a shard once the survivor had begun the epoch, and nothing verified the survivor's tables before that. When it met the block while it refilled them, no seat could supply the table, so it set its whole database aside.

**Fix.** The survivor reads and audits its copy before it begins the epoch. It keeps what it can read of a bad table, and takes the rest from any seat whose records hash to its own chain. Send keys are made again from the records.
What nobody has goes only with `--empty`, after a copy is set aside, and readers are told. The other seat with the better copy keeps it until the third has refilled, so a survivor that goes bad later can be forced again. A table whose damage no read needs is rewritten in place.

**Cost.** A force takes one read and one audit of the shard longer; this was not measured on a large store. Two seats with old copies refilled in turn, until [they kept spares](survivor-one-bad-seat-stalls-forced-shard.md).
A channel has no gaps, so giving up a block takes all that channel's earlier messages too.

**What is left.** Damage in a table of logs or heads, or in the manifest, still sets the whole database aside. The check now meets it while the other seats have their copies, but an only copy is then lost whole.
A gap inside a channel would need a new format and a new event in every client, and was not tried.
Cutting a damaged table of logs out was considered, and not built. The store does not open far enough to wait for the operator's word, the table has every shard's log, and its unapplied entries can be acknowledged messages.
`only_copy_test.go` shows the bad block and the damaged log. Both tests are expected to fail.

**Test.** `survivor_test.go` and `salvage_test.go`. Three failed first: `TestASurvivorsBadBlockCostsNothingThatAnotherSeatHas`, `TestALoneSurvivorGivesUpMessagesOnlyOnTheOperatorsWordAndReadersAreTold` and `TestAForceKeepsAnotherCopyUntilASecondSeatHasRefilled`. The rest were written or tightened after the fix.
In the find's script, all 350 messages of each shard are now served. With the other two disks lost, the damaged shard waits for the operator, and serves 346 after `--empty`.
