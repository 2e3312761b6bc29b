# A device does not repeat a post that another device's attempt had saved

**State:** fixed

**Found** by a model-run tester, who also showed that it is the audit's `sender-order` with seed 3. A laptop sent A. A phone retried A under its key, and then sent B. A force stranded both, and the phone sent C.
The history was B, C, A. If the laptop never sent again, A stayed lost.

**Cause.** The ack tells the phone not to keep A, so that it cannot [repeat](stranded-posts-return-out-of-order.md) A ahead of the laptop's earlier posts. That keeps the laptop's order by breaking the phone's.
The tester saw it in 7 of 15 runs of `force-alive` and 1 of 15 of `force`, with 12 reports in all.

**A fix was built and undone** (d91a4042). Each device repeated all that it had an ack for, and the tester's script held. But if an earlier post of the laptop's was stranded too, A then came before that one.
One run of `force-alive` reported that three times. Worse, the phone's repeat had the phone's salt, so a deletion that only the unheard holders knew never covered it.
When the phone sends, only the laptop and those holders have the earlier post. So one of the two orders must break, unless the phone waits for nodes that may never return.

**The last fix.** Senders [no longer repeat](../first-id.md) acknowledged posts, and the code above is gone. It no longer matters which device has an ack: the post returns once, with its first ID.

**Test.** `TestEveryInterfaceMarksARecoveredPostAndNoOther`, in which a phone retries a laptop's post.
