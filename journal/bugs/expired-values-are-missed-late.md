# Values that expired with a post's first ID are reported as lost only later

**State:** partly fixed

**Found** by a model-run tester, in two runs of the operators' harness under a retention. All three seats logged "values of the state are lost, and reads that need them fail", with no damage. That came at a later force after a restore
and its recovery, and ended about when the recovered posts expired.

**Cause.** It is the second half of [a recovered post's loss of state](operator-recovered-post-loses-its-state.md). A restored copy erases the values about a post that has expired under its first ID, and its index forgets the entries.
The post is then recovered, and an alias leads from that ID to the new one. A force or a refill builds the index afresh. It finds an erased last write about a message that is kept, and rightly counts the value as missing.
The tester's small script did not show it, since its force came before the expired post had been swept, and that post hid the recovered one. With a wait of 30 s before that force, all three seats logged the line.
The harness's two runs were not traced, but their course fits.

**Fixed** where a bridge has the value: the recovery now saves it, and the same script logs nothing.

**Still open.** If no bridge has kept an entry's last write, or the operator gives it up, the value is gone. The entry reads as absent until a seat builds its index afresh. From then on, that seat counts it as lost, `network check` fails,
and reads that need it fail, until the entry is written or cleared, or the post expires. No fix was tried for this. The index could be rebuilt when a post is recovered, which would report the loss at once. Or it could count such a value as expired, which would never report it.

**Cost.** The report no longer waits for the sweep, so it can come at an earlier force.

**Test.** `TestAValueThatEndedWithAPostsFirstIDReadsAlikeInEveryIndex` is expected to fail.
