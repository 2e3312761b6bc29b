# A tail that resumed from a cursor got text that a prefix's retention had expired

**State:** fixed

**Found** by a model-run tester. History no longer had the message, and the sweep had yet to come.

**Cause.** Any tail with a place counted as [under way](disks-expired-message-shown-without-key.md), and went by the cutoffs of its seat's last restart.

**Fix.** Each new walk goes by the channels' present cutoffs, and the tail gets `expired`. A walk that has begun is still finished. The network's own retention keeps its grace until the sweep, since a tail at that cutoff could otherwise never catch up.

**Cost.** A tail that is further behind than a channel's retention loses those messages one sweep sooner. **Test.** `TestATailThatResumesGetsNothingThatAPrefixHasExpiredBeforeTheSweep`.
