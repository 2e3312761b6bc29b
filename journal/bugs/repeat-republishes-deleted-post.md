# A sender's repeat can publish a deleted post again

**State:** fixed

**Found** by a model-run tester. A post was saved after a backup, and its user's other device deleted it. All three disks were lost, and the restore replaced one host. The first device's next send saved the text again, which the backup never had.
The same happens in a force if only the unheard holders had the post and its deletion. It is then deleted again if they return.

**Cause.** A sender [repeats its recent posts](stranded-posts-return-out-of-order.md), and forgot one only if it had deleted that itself. No bridge in reach has the tombstone.

**Fix.**

- A force from a backup, or from a survivor that holds nothing, names no epochs to repeat. Clients and bridges of 0.8.3 obey that too.
- A later force would have joined those epochs to its own. So each force's fact also names the last restore, and the leader turns away a repeat from before that.
- Both clients forget a post when they read its deletion or its erased record, under any ID that they know it by. That holds for subscriptions, history and tails.
- The ack for a retry of a deleted post has `by_another`, so that the sender does not keep it again.

**Cost.** After a restore, a post that the backup lacks returns only if a bridge hands it in, and can then follow its sender's later ones. A survivor that has yet to be cleared after an earlier force counts as a backup.

**What that left open.** In a plain force, a sender that never read the deletion repeats the post. It is deleted again when an unheard holder returns. A copy of a data folder that is put back by hand counts as a seat that lags, and not as a backup.
Every node in reach then holds the same bytes whether or not the post was deleted. So the only rule that keeps it out is to repeat nothing, which loses every such post whose holders are dead, and breaks the order of the rest.

**The last fix.** Senders [no longer repeat](../first-id.md) acknowledged posts, and the code above is gone. `network recover` first merges every bridge's deletions, so a post does not return if a holder knows that it was deleted.

**Its cost.** A post whose two disks are destroyed is lost, although its sender may still run.

**Tests.** `TestASenderDoesNotRepeatAPostThatAnotherDeviceHasDeleted`, `TestARestoreBringsNoDeletedPostBackThroughItsSender`, `TestAForceMakesASenderRepeatNoAcknowledgedPost` and `stranded.test.ts`.
