# A tail of state could get a post without its edit, and no `expired`

**State:** fixed

**Found** by model-run testers, in 2 of 2 runs on real processes, under the network's retention or a prefix's.

**Cause.** The entries about a post go as soon as it expires. A tail may have had that post earlier, or get it even then, since one that is under way gets what is yet to be swept.
It passed over the edit in silence, as over a value that a later write replaces.

**Fix.** A tail that passes over a write about an expired message gets `expired`, in an answer of its own, so a failover cannot lose it. Such writes in a row give one notice.
A tail of state from the start is not told of messages that had expired before it began. Its place carries those cutoffs until it has passed all that was saved by then, and it never gets such a message.
The test of that found two more faults after a dropped walk: such a tail got expired posts without their edits, or an `expired` for messages that it was never owed.

| option | why not |
| --- | --- |
| Keep the entries until the sweep | The sweep can still come between the post and its edit |
| Keep expired posts from a tail of state | It may have had the post before it expired, and might never leave the cutoff behind |
| Say `expired` after each such post | Nearly every tail from the start of a busy shard would be told of a loss that it has not had |

**Cost.** A notice can be needless. An erased write has no name to filter by, and a stored cursor does not have the cutoffs of its tail's start.

**Tests.** `TestATailOfStateIsToldWhenAPostsEditHasExpiredWithIt` failed first in all eight of its cases, and `TestATailOfStateHearsNothingOfPostsThatExpiredBeforeItsStart` in three.
