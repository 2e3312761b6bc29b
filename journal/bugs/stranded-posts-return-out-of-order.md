# A post that is saved again after a force can follow its sender's later one

**State:** partly fixed

**Found** by the audit's scenario `force-alive`, once [cut-off bridges handed their posts in](operator-N2-cut-off-bridges-ack-lost-posts.md). Of 9,638 saved posts, it reported `sender-order` 95 times, and nothing else. Its checker is unchanged, so that scenario now fails.

**Cause.** A device's post A is acknowledged by the old pair alone. The shard is forced, and the device's post B is acknowledged in the new epoch. When the old pair returns, A can only be appended.

**The first argument, which overlooked the sender.** While B waits, no node can tell an old pair that is dead from one that is cut off. If it is dead, B must be saved, or the force has achieved nothing. After that, readers have B under its `seq`.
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
The checker did not report the missing posts. The scenario discards the old bridges after 7 s, which on a busy machine was in the middle of their hand-in.

**Fix.** One party in reach does have A when B is sent: their sender. Both clients now keep their latest acknowledged posts in memory. A force's fact says of which epochs it has missed a holder.
A client repeats a channel's posts of those epochs, under their keys and salts, ahead of its next send there. Each repeat names its old ID, so the leader holds it to the rules of a hand-in, and nothing erased or expired returns.
A post that the survivor has is an ordinary repeat. When the old pair returns, its copies are repeats too. An ack says if the message is another device's, since repeating that could put it ahead of that device's earlier posts.
The checker now also reports, as `survives`, any acknowledged post that is missing once the bridges have returned. Its check of order is unchanged.

| `force-alive`, seed 1 | Reports of `sender-order` | Missing posts |
|---|---|---|
| Before | 70 | 0 |
| After | 14 | 0 |

**What that left.** In each of those 14, the later post was saved by another device of the user than the earlier one. The audit moves a post to any device after a refusal, and still wants its order, which the promises do not give.
`force` could fail in the same way (2 reports with seed 1), since senders bring back posts that it used to lose for good.
A model-run tester who had not written the fix judged the checker wrong. It now lets a stranded post follow one that may be from a device which had no ack for it, and it compares all pairs in place of neighbours. Both scenarios then held with seeds 1 and 2.
With seed 3, each reported `sender-order` once. That was [a bug of its own](retried-post-left-out-of-repeats.md).
In one pair of that tester's run, both acks had gone to one device, but another's attempt had saved the first post. The checker has always allowed that.
A post also comes behind later ones if its sender has restarted, is of an earlier release, or has since had over 4 MiB acknowledged (512 KiB in TypeScript). So can a send that ended unknown and was never repeated.
In all these cases A may be only on nodes that are out of reach, so the first argument holds: nothing but a second `reset` could put it before B.

**Options that were passed over.** None was built.

- A second epoch that merges both histories would mend all cases. An epoch needs the network's offline key, every post since the force would get a new ID, and each bridge that returns later could call for another.
- Deleting B and saving it again behind A gives every subscriber B twice, and a deletion that nobody made.
- Holding A back wherever its sender has a later post is the old loss.
- Repeating as soon as the map arrives would narrow the race between devices and not close it. It would also have every sender of the shard upload at once, just after a force.

**Cost.** A sender holds that much text in memory. Its first send to a channel after such a force waits for the repeats, and those that are saved count against its limits and slow mode. `Send` and `Ack` each have one more field, which 0.8.2 ignores.
So a bridge or leader of 0.8.2 takes a repeat for a plain retry, and would save one that has expired or been erased. Only a force by the commands of 0.8.3 makes clients repeat, and [only if no such bridge answers it](old-bridge-saves-erased-repeat.md).

**The last fix.** Senders [no longer repeat](../first-id.md) acknowledged posts, and the code above is gone. A stranded post returns only by `network recover`. It is marked with its first ID, which sorts before its sender's later posts. By `seq` it still follows them, for the reason in the first argument, and the promises now say so.

**Its cost.** An app that wants the order of writing must sort by the first ID. That order is wrong if the two sides' clocks differed by more than the time between two posts.

**Left.** By `seq`, a recovered post still follows its sender's later ones. A second epoch that merges both histories would mend that, and was not built. No test is expected to fail for it.

**Tests.** `TestRecoveredPostsAreMarkedAndSortBeforeTheirSendersLaterOnes`, `TestEveryInterfaceMarksARecoveredPostAndNoOther` and `stranded.test.ts`.
