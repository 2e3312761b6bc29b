# Bridges that a force unseated went on acknowledging posts, which were then lost without a choice

**State:** fixed

**Found** by a model-run tester, who cut two bridges and a peer off, and forced the shard on the other side. Three posts were acknowledged on the far side, and none was in the history once the sides met.

**Cause.** The old pair needs nobody's word to go on in its epoch. It kept its copy when it heard of the force, and nothing used that.

**Fix.** The force's fact names the holders that did not answer, and after [rival forces](K14.md) every unseated bridge with a copy. Such a bridge hands the leader its posts from past the survivor's end, [also those in its log](force-follower-keeps-back-last-posts.md), and the leader saves them under their send keys.
The keys make a repeat harmless, so no state is stored. Posts that were deleted, erased or have expired stay out. Those sent after a revocation that the far side had missed [do not](force-drops-post-under-later-grant.md).

**Options that were passed over.**

- Stopping the shard for a choice, as 0.7.0 did, still loses one side's posts, and stalls a shard that was running.
- Taking posts from every former seat would undo a restore that was meant to go back. It would also have brought back, at the upgrade, what forces had lost months before. So forces of earlier releases hand nothing in.
- A new kind of link would have replaced Raft's own at a bridge of 0.8.1. So the posts follow an inquiry, and only a leader that invites them gets any.

**Cost.** The posts get new IDs and times, and [can follow their sender's later ones](stranded-posts-return-out-of-order.md). They are saved one commit at a time. A named bridge reads its copy once after each start. A force's fact grows by up to about 110 bytes.

**Damaged and reseated bridges.** At first a bridge handed nothing in once it had a seat again or its copy lay in a `damaged-N` folder. Now it puts each such folder's copy together in a scratch database, and hands that in too.
A seat that is about to discard posts which it owes first links their tables into such a folder, and a further force goes on naming a bridge that it seats. Delaying the seat was passed over, since a force's epoch cannot begin without it.
The folder stays until the operator deletes it, and is read again at each start. A damaged table of a former seat is no longer skipped in silence.

**What still is not saved again.** A post whose key has since been used for another payload, which the leader logs. The posts of a bridge that is removed before it returns, and those in a damaged block.
A record does not name its grant, so a post under an issuer that was dropped meanwhile does come back.

**Tests.** `TestStrandedPostsOutlastTheCopyThatHadThem`, `TestPostsThatUnseatedBridgesAcknowledgedAreSavedAgainWhenTheSidesMeet`, `TestRivalForcesStopTheirShardWhenTheyMeet`, `TestStrandedPostsAreSavedOnceAndInOrderWhateverTheLimits` and `TestNoStrandedPostReturnsThatWasDeletedOrErased`.

**Since then.** `TestPostsThatUnseatedBridgesAcknowledgedAreSavedAgainWhenTheSidesMeet` went in 293086f7, when `network recover` replaced the automatic hand-in.
