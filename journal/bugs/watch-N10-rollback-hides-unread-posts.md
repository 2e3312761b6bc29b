# A watch overlooked a rollback that new posts had made up for

**State:** fixed

**Found** by a model-run tester. All hosts went back to snapshots, and a watch gave two heads with one seq and count, and different IDs.

**Cause.** A rollback that the seats miss changes no epoch. If the next head has a higher seq and a later time, nothing in the two IDs shows that the first was lost.

**Fix.** A home remembers its gaps, the times between terms in which it stamped nothing. A bridge tells a peer when its last head lies in one, or when one lies between two heads. Both clients now read that, ask the home, and send [a reset](watch-N9-force-hides-unread-posts.md). Asking after every election would have been simpler, but every watcher would then read just when bridges are fullest.

**What failed.** A bridge compares a gap only with the last head that it sent, and a slow reader may still have an older one. The peer also doubts that head if it does not lead to the bridge's last.

**When the clocks went back too.** The lost head then lies in no gap. But the hosts began a term when they came back, so there is a gap before that head which was not there when it was told.
A bridge now tells the end of the home's last gap with a head, whenever that has changed, and the peer hands it to its next bridge. A head is in doubt if another gap ended between that end and the head, or the home no longer has that end (`Gaps.Disown`).
A bridge also kept the lost history's gaps if those ended later, and now takes the new ones. Asking the home about every head was the other way, at one read for each watcher and change.

**Cost.** One read for each head or marker in doubt, and 9 bytes for each watched channel when a peer changes its bridge.

**Tests.** `TestARunningWatchIsResetByARollbackThatNewPostsHaveOvertaken`, `TestAGapPutsOnlyWhatItMayHaveLostInDoubt` and `trail.test.ts`.
`TestAHeadIsInDoubtIfTheHomesGapsAreNotThoseThatItKnew` and `TestAHeadIsResetAfterARollbackOfClocksToo` have the clocks, in the cores only.
The latter had wanted a check from frames that a sound history gives too. It now has the bridge's new ones.
