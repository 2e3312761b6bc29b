# In a split, a watch of homes on both sides stalls for one side

**State:** fixed

**Found** by the author of [the fix for subscriptions](K33.md). With four bridges split two and two, two of four watched channels were still stalled after 25 s. The watcher is told so, as promise 20 demands, but a subscriber would get those posts.

**Cause.** A peer borrows joined channels from its standby, and keeps all its watches at its primary.

**Fix.** A standby that lends channels now also takes `Watch`, under the same pass and the same limit for each user, and tells the heads at its own turn of the wheel. Both clients move a watched channel there once it has stalled at the primary, and back when the loan ends.
A channel heeds one link at a time, and each move asks as a failover does, so no head goes back. A standby sends no beats, so a client takes its channels back as soon as one leaves a ping waiting, and the primary then tells of the stall. Only the primary can deny a channel.

**Cost.** The watcher is still told of a stall when the split begins, and gets the head a beat or two later. A standby of an earlier release ignores the request, and the channel then stays stalled as before.

**Tests.** `TestAWatchGetsEveryHeadWhileTheBridgesAreSplitTwoAndTwo` was expected to fail, and now also goes through the heal. `TestAWatchIsToldOfAStallWhenItLosesItsLender` and `split.test.ts` are new.
