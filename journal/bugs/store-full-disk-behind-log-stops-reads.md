# Beside a full disk that was behind the log, the loss of a second bridge stopped reads

**State:** partly fixed

**Found** as a lead, and shown on hosts in one process, in simulation and later on the real programs: no read was answered in 20 s. With the full seat behind but within the log, reads were back in 2 s.

**Cause.** A new term confirms no read before it has a commit, which needs the full seat. That seat got the entries that a commit needs, but never a snapshot. Any purge drops the log that it lacks.

**Fix.** While the third seat is silent, the leader offers the full one a snapshot, every 5 s. A disk counts as full with 512 MiB or more to spare, and it takes the records for as long as 256 MiB are left.
On the real programs, with 480 MiB free and 30 MB missed, reads were back after 1.4 s.

**A seat that is heard but syncs nothing** stopped reads in the same way, for as long as its disk hung, since only silence counted. A model-run tester suspected that from the code, and the simulator showed it.
Beside a full disk, a follower that has lacked an entry for 2 s and synced none now counts as absent, and sends are refused meanwhile (`TestAFullDiskLetsReadsOutliveASeatThatIsHeardButSyncsNothing`).

**A disk that is too full to refill** has less than that beyond what it lacks. A write that fails would end its bridge. Reads now do without the commit where that is safe. A leader's log has all that was ever committed.
So if it knows every entry to be committed, [but for the first of its own terms](full-disk-read-passes-for-rollback.md), it needs only to hear that it still leads. It asks the full seat with a heartbeat of its own, which a seat of any release echoes. Only the leader answers such reads, and their `complete_until` stands still.

**What is left.** A leader that died between a post's commit and telling of it leaves its successor in doubt, which is likely on a busy shard. Reads then still wait for space or for the third bridge.
Leaving the post out could hide one that was acknowledged, and serving it could show one that only this disk has, and that a later leader replaces. Two designs were weighed and not built:

- The full seat logs the end of the log without the state before it. That is a new stored form, and the post would not count on that bridge until it had been refilled.
- Reads go on for the channels that the doubtful entries do not touch. A confirmation is for a whole shard, and feeds, tails and upkeep all rest on that.

[Healing](../healing.md) now ends that state where another bridge has room: a disk that has been low for `--heal-after` gives up a seat, and again after each such time. On three bridges, and until then, it is a limit.

**Cost.** A full disk can get fuller, down to 256 MiB, while another bridge is away. Both seats must have this release.
The purge that follows a refill takes more for a moment. It took the disk to 0 until it [went in pieces](keep-purge-outgrows-ample-disk.md). With 480 MiB free and 1,200 MB stored, the lowest is now 246 MiB (one run).

**Test.** `TestAFullDiskThatIsBehindTheLogLetsReadsOutliveTheLeader`, which failed before, and `TestAFullDiskBehindTheLogIsRefilledFromItsReserveOnceReadsNeedIt`, which also checks that the last 256 MiB stay free.
`TestReadsOutliveABridgeBesideADiskThatIsTooFullToRefill` and `TestALeaderThatKnowsAllItsLogToBeCommittedNeedsNoRefillForReads` cover reads without a commit, which have not been run on the real programs.
`TestALeaderWithAPostThatMayBeSavedConfirmsNoReadWithoutACommit` misses a saved post without the check of the log's end. `TestReadsOutliveALeaderThatLeftAPostInDoubtBesideAFullDisk` shows what is left, and is expected to fail.
