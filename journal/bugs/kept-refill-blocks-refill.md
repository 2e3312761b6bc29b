# The refill that a seat keeps after a force can leave no room for its next one

**State:** open

**Found** by a model-run tester, on the real programs. A bridge with a `damaged-N` folder had refilled most of a shard of 336 MB, on a disk of 720 MB. The shard was then forced from a survivor that had every post.
The bridge's disk filled up in the new refill, and the shard stayed on two sound seats, in 2 of 2 runs. A restart did not help. Nothing was lost, and the seat was ready within a second of the new folder's deletion.
The [third fix for discarded refills](seats-force-discards-refill-after-shedding.md) caused this. Without it, and in 0.8.3, the seat is refilled by itself.

**Cause.** `keepStranded` sets the staged records aside before it knows whether the survivor lacks any. The folder stays until the operator deletes it, and its hand-in needs yet more room.

**No fix was tried.** That third fix stays, since without it acknowledged posts can be lost. The seat could drop the folder once the leader's end of the epoch covers all its records.
Until then the operator adds disk, or deletes the folder if the force's preview has shown that the survivor has every saved message.

**Test.** `TestANamedSeatKeepsNoUnfinishedRefillThatTheSurvivorHasAllOf` is expected to fail. It shows the needless folder, and not the full disk.
