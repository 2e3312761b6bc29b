# Two bridges that were upgraded from 0.3.0 at once stalled beside an empty one of that release

**State:** fixed

**Found** as a lead, and shown on the real programs with 30 MB in a shard: no seat was cleared in 57 s. It held when the third kept its disk, and from 0.4.0.

**Cause.** A seat that comes from format 2 refills nobody until both others agree with it. A seat of 0.3.0 tells its heads only once it is cleared, and the empty one needs a refill for that.

**Fix.** It was first thought that any fix must loosen that guard. But an empty seat of a later release answers with no heads, which counts as agreement, and the roll call already says that a seat is empty.
So a seat that has been in doubt since its start takes that for the answer. It still needs the other's agreement. On the real programs all three were ready after 1.5 s with all 250 messages; without the fix none was after 45 s.

**Cost.** None. A third seat of 0.3.0 that has some log is still waited for, since its heads are evidence. One that also needs a refill then [has to be upgraded too](leaders-double-upgrade-beside-lagging.md).

**Test.** `TestTwoSeatsThatAreUpgradedBesideAnEmptyOrLaggingOneAnswer`. The fix and its stand-in for the old release went with protocol 3, under which no such bridge can take part.
