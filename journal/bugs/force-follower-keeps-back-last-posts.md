# A follower that returned alone after a force kept back the last acknowledged posts

**State:** partly fixed

**Found** by a model-run tester. A follower synced some posts, answered, and stopped before it heard of their commit. The leader acknowledged them and was lost. After the force the follower logged that it had handed in all, and those posts stayed on its disk. That showed in 3 of 4 tries with pauses, and in none of 7 with plain kills.

**Cause.** `Store.Stranded` read the log only through the witness, which is the last entry that the seat applied. The witness is not synced before an ack either, so a leader could do the same after a power cut.

**Fix.** It reads the whole log, as a survivor does. Entries stay out if the witness shows that a later term replaced them, or if the survivor had applied a later time.
The second rule keeps failed sends out: a sender is told that an attempt has failed only once two seats have committed a time past its end, and a seat that still has the attempt was not one of them.

**An option that was passed over.** Taking only the entries that the seat had as a follower misses the leader's power cut. Nor does the disk say who led: a follower that has restarted has spent its vote on itself.

**Cost.** A send that ended unknown, and that only the old leader had logged, is now saved too, [behind later ones](stranded-posts-return-out-of-order.md).

**A failed post that came back.** The survivor need not have been one of those two seats: it may be an older backup, have lost its seat to healing, or belong to a rival force. Then a deposed leader that never heard of its successor hands in a post that had failed.
The bridge now also leaves out the entries that marks of past terms show to have been replaced, by the rule that a survivor uses (`Mark.Replaces`).
At first it had only its own marks and the leader's. It now asks every bridge, since one that has also returned may be the only one that knows. A silent bridge delays the hand-in by 2 s.

**Still open.** If no bridge that answers remembers the successor's term, the disk is the same as that of a leader which acknowledged the post and then lost power, so the post is kept. To wait for the other holders would lose it if they are dead.

**Tests.** `TestStrandedPostsIncludeTheLoggedOnesThatAreNotKnownToBeReplaced` replaces a test that required the loss. `TestADeposedLeadersFailedPostsStayOutOfAShardThatIsForcedFromAnOlderCopy` has the marks, and `TestAFailedPostStaysOutIfOnlyAnotherReturningBridgeKnowsThat` the other bridges. `TestADeposedLeadersFailedPostsStayOutIfNoBridgeRemembersItsSuccessor` is expected to fail.
