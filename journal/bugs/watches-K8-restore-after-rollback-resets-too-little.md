# Restoring what an unnoticed rollback lost resets readers too little

**State:** partly fixed

**Found** by a model-run tester. Three hosts went back and lost posts 3 to 5. Others took those numbers, and the operator then forced the shard from copies with the first ones. A subscriber and a watch were reset to 5, and kept the wrong three. [K8](K8.md) had this only by reading.

**Cause.** A home took each message of the cursor's epoch that is older than the cursor for shared.

**Fix.** The other holders tell the survivor their gaps in its roll call. If its copy ends inside one, that holder has a second history, which parted from it where the gap began. The epoch's end records that gap.
A place from after the gap goes back to its start. That serves cursors, heads, bare IDs and tails alike, and no client changes.

A model-run tester then forced the second history before restoring the first, as `network check` advises. Readers were reset to 5 again, since only gaps of the copy's own epoch counted. Those of later epochs now count too.

If the copies replaced the data of all three holders, no seat told of the second history. Every bridge now remembers the last gaps that its feed has had, and tells the survivor along with its deletions.

Three more cases were mended later, in `replica/fork.go` and `bridge/pastgaps.go`.

- Bridges forgot the gaps at a restart. They now store them, also among their notes, and keep those of every history that they have heard in the epoch.
- If the clocks went back too, the copy ends in no gap. A gap from before the copy's end that the copy lacks now shows the fork too. A place inside the gap, which a second rollback has lost, also goes back to the fork.
- If the survivor's copy is a backup and no bridge that answers remembers the shard, whoever is past its end is reset to the start. Without the stored gaps, every restore on three bridges would have done that.

If no bridge that answered had heard the readers' history, and the hosts did not look restored, they were still reset too little. That is so when three whole hosts, notes included, are put back to copies of what a rollback lost.
This entry called that a limit, since every bridge has the same bytes as after an ordinary loss. A second reader, a model, objected that a reset to the start is right in both worlds.
A force now does that to whoever is over 2 s past all that the bridges have heard, unless the survivor has kept running. [The design and its cost](../unheard-histories.md) have their own entry.

**Left.** Readers of a history that no bridge has heard are still reset too little in two cases. The hosts' clocks went back with their disks, so that this history has times which the bridges vouch for. Or the hosts that were put back went on without being held and forced.
A reset to the start after every restore and every unnoticed rollback would be right in both. It would replay all history in the ordinary cases, and was not built. So this is a trade, and stays an open bug.
A cursor could carry its home's last gaps, as it does its ends. But a live message brings no gaps, so a reader that stayed connected would carry old ones, and a bare ID carries none.

**Cost.** Store format 10, which rewrites nothing, but which older releases refuse. 20 bytes in the end of such an epoch, and up to 4 KiB in an answer to a force's roll call.

**Tests.** `TestAForceBackToWhatARollbackLostResetsReadersToTheFork` runs real processes, and `TestARestoreOfWhatARollbackLostResetsAReaderToTheFork` has each kind of place.
`TestTheOtherBridgesShowTheForkOnceAllHoldersAreRestored` runs real processes too, and failed with a reset to 8 where 3 is right.
`TestASurvivorFindsTheForkThoughTheOtherHistoryHasBeenForcedSince` has the force in between.
`TestTheNotesShowTheForkThoughNoBridgeHasKeptRunning` and `TestARestoreThatNoBridgeRemembersResetsAReaderWhoIsAheadToTheStart` run real processes, and `TestWhereABackupPutsTheFork` has each case. All three were seen failing.
They have replaced the test that was expected to fail, which gave the store no word of a fork, though only the roll call can find one.
`TestAForceResetsAReaderToTheStartIfNoBridgeHasHeardItsHistory` puts three real hosts back twice, and failed with a reset to 5. `TestWhoMayHaveHadAHistoryThatNoBridgeTellsOf` has each proof.
