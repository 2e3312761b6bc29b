# A holder with a shut port or a hung disk kept its seat

**State:** fixed

**Found** by a model-run tester, on the real programs. After 75 s it had applied 2 of 76 entries, and the restart of another holder stalled the shard.

**Cause.** The leader took any envelope for life. Requests for votes still leave a bridge whose port is shut, and one whose disk hangs still answers heartbeats.

**Fix.** `replica/attendance.go` counts only replies to the leader, and also vacates a cleared follower that has lacked committed entries for 30 s and synced none. The time of two snapshots is excused, and so is a full disk, which is sent nothing.
A learner whose write has hung for 10 s does not ask for a seat, or it would be seated again at once. The model needed no change, since it lets a leader vacate any seat at any time.

**What failed.** The learner's test first covered slow applies too. That stopped moves in the simulator, since an idle learner passed for one that applies slowly.

**Cost.** A follower that needs over 30 s for one append, or more than two snapshots, catches up as a learner. A follower of 0.8.2 with a hung disk still asks for its seat back.

**Test.** `TestAHolderThatIsHeardButHearsNothingIsVacated` and `TestAHolderWhoseDiskHangsIsVacatedUntilItSyncs`, which failed before, and `TestAFullDiskIsNotVacatedForWhatItWasNotSent`.
