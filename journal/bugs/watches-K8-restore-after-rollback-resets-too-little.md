# Restoring what an unnoticed rollback lost resets readers too little

**State:** fixed

**Found** by a model-run tester. Three hosts went back and lost posts 3 to 5. Others took those numbers, and the operator then forced the shard from copies with the first ones. A subscriber and a watch were reset to 5, and kept the wrong three. [K8](K8.md) had this only by reading.

**Cause.** A home took each message of the cursor's epoch that is older than the cursor for shared.

**First fix, since deleted.** The other holders tell the survivor their gaps in its roll call. If its copy ends inside one, that holder has a second history, which parted from it where the gap began. The epoch's end records that gap.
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

That still left two cases: hosts whose clocks went back with their disks, and hosts that were put back and went on unforced.

**Fix.** A reader whose place is not in the shard's history now goes back only as far as [something proves](../unheard-histories.md) is shared, and otherwise to the start. The gaps that bridges stored and told a survivor are gone.
A tail's cursor names its term, since a stamp alone cannot show another history whose clocks went back. A watch checks a marker from before the loss again, so that a reset to the start does not set that back.

**Two cases stayed,** and this entry called both limits. Both need a rollback that nobody noticed, and clocks that went back with it.

1. The shard is later forced in the usual way, the lost place is past the survivor's end, and its reader has been away throughout. That reader is reset only to the survivor's end, like one whom only the force cut off.
2. A reader resumes after another shard's ID, whose time this shard has passed again outside any gap, and the shard has not been restored since. Its home has no sign that it went back, as in [K6](K6.md).

**A second reader,** a model, agrees that the second is a limit. It does not agree for the first, since a cursor that named its term or history would tell the two readers apart.

**The first was then narrowed.** A survivor that kept running stopped vouching for a place over 30 s later than the next epoch's first stamp. A lost place within that span was still reset too little.

**It is now mended.** A survivor vouches for no place past its end. A running reader proves what it shares by [its earlier places](../unheard-histories.md#footprints), and any other goes back to the end of an earlier epoch or to the start.
The same goes for another shard's ID of the time of a force, and for a cursor whose earlier epoch ended elsewhere than the shard's. Both were judged by times.

**Cost.** Readers who resume from a stored place that a force, a restore or a rollback has lost read their channels again. A tail's cursor grows by 5 bytes for each shard. No format changes.

**Tests.** `TestAReaderOfAnotherHistoryGoesBackToTheStart` has six such histories, each with a cursor, an ID and a tail, and with a reader who must get no reset. `TestAReaderPastTheEndOfACopyKeepsOnlyWhatIsProved` has the proofs.
`TestEveryKindOfReaderStartsAgainIfHostsGoOnFromWhatARollbackHadLost` runs real processes, also with a marker and a state's cursor. `TestAResetToTheStartSparesAMarkerFromBeforeTheLoss` has a twin in TypeScript.
`TestAPlaceThatAnOrdinaryForceDoesNotProveGoesBackToTheStart` failed first for a cursor, an ID and a tail.
