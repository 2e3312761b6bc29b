# Restoring what an unnoticed rollback lost resets readers too little

**State:** partly fixed

**Found** by a model-run tester. Three hosts went back and lost posts 3 to 5. Others took those numbers, and the operator then forced the shard from copies with the first ones. A subscriber and a watch were reset to 5, and kept the wrong three. [K8](K8.md) had this only by reading.

**Cause.** A home took each message of the cursor's epoch that is older than the cursor for shared.

**Fix.** The other holders tell the survivor their gaps in its roll call. If its copy ends inside one, that holder has a second history, which parted from it where the gap began. The epoch's end records that gap.
A place from after the gap goes back to its start. That serves cursors, heads, bare IDs and tails alike, and no client changes.

A model-run tester then forced the second history before restoring the first, as `network check` advises. Readers were reset to 5 again, since only gaps of the copy's own epoch counted. Those of later epochs now count too.

If the copies replaced the data of all three holders, no seat told of the second history. Every bridge now remembers the last gaps that its feed has had, and tells the survivor along with its deletions.

**Left.** Readers are still reset too little if the clocks went back too, so that the copy ends in no gap, or if a second rollback has lost their history. The tester showed both on real processes.
They are also if all three holders are restored and no other bridge has kept running, as on three bridges. Every bridge is then in the same state whether the reader's message 6 followed the copy's 5 or another 5,
and the cursor has only its own number, time and hash. Only a reset to the channel's start is right in both, and every ordinary restore would then replay all history.
A cursor could carry its home's last gaps, as it does its ends. That was not built: a live message brings no gaps, so a reader that stayed connected would carry old ones, and a bare ID carries none.

**Cost.** Store format 10, which rewrites nothing, but which older releases refuse. 20 bytes in the end of such an epoch, and up to 4 KiB in an answer to a force's roll call.

**Tests.** `TestAForceBackToWhatARollbackLostResetsReadersToTheFork` runs real processes, and `TestARestoreOfWhatARollbackLostResetsAReaderToTheFork` has each kind of place.
`TestTheOtherBridgesShowTheForkOnceAllHoldersAreRestored` runs real processes too, and failed with a reset to 8 where 3 is right.
`TestASurvivorFindsTheForkThoughTheOtherHistoryHasBeenForcedSince` has the force in between.
`TestARestoreResetsAReaderToTheForkThoughNoSeatHasItsHistory` is expected to fail.
