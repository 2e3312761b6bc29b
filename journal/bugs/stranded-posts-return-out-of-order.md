# A post that is saved again after a force can follow its sender's later one

**State:** open

**Found** by the audit's scenario `force-alive`, once [cut-off bridges handed their posts in](operator-N2-cut-off-bridges-ack-lost-posts.md). Of 9,638 saved posts, it reported `sender-order` 95 times, and nothing else. Its checker is unchanged, so that scenario now fails.

**Cause.** A device's post A is acknowledged by the old pair alone. The shard is forced, and the device's post B is acknowledged in the new epoch. When the old pair returns, A can only be appended.

**Why both promises cannot hold.** While B waits, no node can tell an old pair that is dead from one that is cut off. If it is dead, B must be saved, or the force has achieved nothing. After that, readers have B under its `seq`.
A is then either lost or behind B, unless the shard is forced once more and every reader gets another `reset`, with all of the new epoch saved again. Losing A is what happened before, and is the worse of the two.

The posts that come back keep their order among themselves.

**Test.** `TestAStrandedPostComesBeforeItsSendersLaterOne` is expected to fail.
