# After a force with deletions on both sides, an unread count was too high

**State:** fixed

**Found** by a model-run tester, who doubted that this was the limit that the manual called it.

**Cause.** A client worked out the count of posts at a reset's place from the lost head and from the new one. Each way is too low by the deletions that it passes.

**Fix.** The home counts the posts that follow that place, and subtracts them from its head's count. One request reads at most 50,000 records, since any reader can make up a cursor.
The next goes on from there, and all readers who were reset to one place share the work. A channel without deletions needs no counting.

**What is left.** If some of the new records have expired or are damaged, no node knows how many were deletions, and the client still estimates. It does so with a bridge of 0.8.0 too.

**Tests:** `TestAResetCountsExactlyBetweenLostAndNewDeletions` and `TestACountOfPostsGoesOnWhereTheLastRequestStopped`.
