# After a force, a sender's repeats pay slow mode and its rate a second time

**State:** fixed

**Found** by a model-run tester of [the senders' repeats](stranded-posts-return-out-of-order.md). In slow mode, five stranded posts had the next send refused five times, and deletions too. Under the default limits, 5,000 held it up for 15 s.

**Cause.** The leader charged a repeat as a new post, and later sends wait behind it.

**Fix.** After each force, the leader lets each user off as many repeats as the tightest limit allows in a minute, and at least 16. Under the default limits that is 12,000 small posts. The limits on a channel's deliveries still apply.
That alone left one refusal in slow mode, since a new seat read the repeats back from its store as earlier posts. It now reads only those from before its start.

**Cost.** Any sender can claim an earlier ID, so a changed client can use the allowance for new posts, once for each force and leader. That is why repeats are not simply free.
Those beyond the allowance pay as before. A follower cannot tell a repeat from a new post, so an election just after one can cost its user one wait in slow mode.

**Tests.** `TestASendersRepeatsDoNotWaitOutSlowMode`, `TestRepeatsDoNotUseUpTheNextPostsTurnInSlowMode` and `TestEachForceGivesAUserABoundedAllowanceOfRepeats`.

**Since then.** Those tests went in 006ff058, when [senders stopped repeating acknowledged posts](../first-id.md).
