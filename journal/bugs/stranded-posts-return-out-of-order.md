# A post that is saved again after a force can follow its sender's later one

**State:** open

**Found** by the audit's scenario `force-alive`, once [cut-off bridges handed their posts in](operator-N2-cut-off-bridges-ack-lost-posts.md). Of 9,638 saved posts, it reported `sender-order` 95 times, and nothing else. Its checker is unchanged, so that scenario now fails.

**Cause.** A device's post A is acknowledged by the old pair alone. The shard is forced, and the device's post B is acknowledged in the new epoch. When the old pair returns, A can only be appended.

**Why both promises cannot hold.** While B waits, no node can tell an old pair that is dead from one that is cut off. If it is dead, B must be saved, or the force has achieved nothing. After that, readers have B under its `seq`.
A is then either lost or behind B, unless the shard is forced once more and every reader gets another `reset`, with all of the new epoch saved again. Losing A is what happened before, and is the worse of the two.

The posts that come back from one force keep their order among themselves.

**A second opinion.** A model-run tester who had not written the change found that the argument holds only if a second `reset` is ruled out. So this is a choice of cost, and no proof that a fix is impossible.
From reading the code, it expects more to break: the promise that a send which ended unknown is not saved after a later one (P4b), both clients' promises of order (TS3 and GO2), and the order among posts that return from two forces.

It ran `force-alive` with three seeds, before the hand-in took in the end of the log:

| Seed | Reports of `sender-order` | Acknowledged posts that are missing |
|---|---|---|
| 1 | 110 | 138 |
| 2 | 72 | 0 |
| 3 | 149 | 4 |

Every report is of a post that had been acknowledged under an earlier ID. There was no other breach, gap, duplicate, saved refusal, or disorder among the returned posts.
The checker does not report the missing posts. The scenario discards the old bridges after 7 s, which on a busy machine was in the middle of their hand-in.

**Test.** `TestAStrandedPostComesBeforeItsSendersLaterOne` is expected to fail.
