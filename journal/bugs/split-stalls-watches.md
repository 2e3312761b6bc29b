# In a split, a watch of homes on both sides stalls for one side

**State:** open

**Found** by the author of [the fix for subscriptions](K33.md). With four bridges split two and two, two of four watched channels were still stalled after 25 s. The watcher is told so, as promise 20 demands, but a subscriber would get those posts.

**Cause.** A peer borrows joined channels from its standby, and keeps all its watches at its primary.

**Not tried.** A standby would have to keep a watch list and send beats, and today it does neither.

**Test.** `TestAWatchGetsEveryHeadWhileTheBridgesAreSplitTwoAndTwo` is expected to fail. It fails outright if a channel has neither its head nor a stall.
