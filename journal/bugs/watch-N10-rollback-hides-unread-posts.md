# A watch overlooked a rollback that new posts had made up for

**State:** fixed, but for a rollback that takes the clocks back too

**Found** by a model-run tester. All hosts went back to snapshots, and a watch gave two heads with one seq and count, and different IDs.

**Cause.** A rollback that the seats miss changes no epoch. If the next head has a higher seq and a later time, nothing in the two IDs shows that the first was lost.

**Fix.** A home remembers its gaps, the times between terms in which it stamped nothing. A bridge tells a peer when its last head lies in one, or when one lies between two heads. Both clients now read that, ask the home, and send [a reset](watch-N9-force-hides-unread-posts.md). Asking after every election would have been simpler, but every watcher would then read just when bridges are fullest.

**What failed.** A bridge compares a gap only with the last head that it sent, and a slow reader may still have an older one. The peer also doubts that head if it does not lead to the bridge's last.

**What is left.** If the hosts' clocks went back with their disks, the lost head lies in no gap. A running watch misses that once new posts have passed it in both seq and time. The next watch that is given the marker finds it.
The peer gets the same frames in two histories: posts 6 to 9 followed its head, or posts 3 to 9 replaced it. The home can tell them apart, but only if it is asked about every head, which would be one read for each watcher and change. That was not built. `TestAHeadIsResetAfterARollbackOfClocksToo` is expected to fail.

**Cost.** One read for each head or marker in doubt.

**Tests.** `TestARunningWatchIsResetByARollbackThatNewPostsHaveOvertaken`, `TestAGapPutsOnlyWhatItMayHaveLostInDoubt` and `trail.test.ts`.

**A second reader,** a model, found that what is left can probably be mended: heads could carry the end of the home's last gap. That is untried.
