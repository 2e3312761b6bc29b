# A running watch overlooked a rollback that new posts had made up for

**State:** fixed

**Found** by a model-run tester, who doubted that this was the limit that the manual called it.

**Cause.** A rollback that the seats miss changes no epoch. If the next head had a higher `seq` and a later time, nothing in the two IDs showed that the first was lost. The unread count was then too low.

**Fix.** A home already remembers its gaps, the times between terms in which it stamped nothing. They now travel with its summaries, and a bridge tells a peer when its last head lies in one, or when one lies between two heads.
The peer then asks the home about that head, or about a marker between the two. Asking after every election would have been simpler, but every watcher would then read just when bridges are fullest.

**That fix had a hole,** which a second model-run tester found by reading. A bridge compares a gap with the last head that it sent. If it had first sent the lower head that the rollback left, the next one passed the gap from a head that was not lost.
A reader that was slow, or whose question to the home had failed, got those heads merged, and no `reset`. The peer now also doubts the reader's head if that does not lead to the bridge's last. It judges a marker by its time, and not by its `seq`.

**What is left.** If the hosts' clocks went back with their disks, the lost head lies in no gap. The next watch that is given the marker finds that.

**Tests:** `TestARunningWatchIsResetByARollbackThatNewPostsHaveOvertaken`, `TestAGapPutsOnlyWhatItMayHaveLostInDoubt`, `TestASlowReaderIsResetAlthoughTheHeadsThatShowedTheLossHaveMerged` and `trail.test.ts`.
