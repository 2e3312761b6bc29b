# Two bridges that are upgraded from 0.3.0 at once stall beside an empty one of that release

**State:** open

**Found** as a lead, and shown on the real programs with 30 MB in a shard: no seat was cleared in 57 s. It held when the third kept its disk, and from 0.4.0. The manual says to upgrade one at a time.

**Cause.** A seat that comes from format 2 refills nobody until both others agree with it. A seat of 0.3.0 tells its heads only once it is cleared, and the empty one needs a refill for that.

**No fix was built.** A seat in doubt would have to refill another, or stop waiting for one, and either loosens the guard against the damage that 0.3.0 can leave.

**Way out.** Upgrade the third bridge too. All were ready 2.1 s later, with all 250 messages.

**Test.** `TestTwoSeatsThatAreUpgradedBesideAnOldEmptyOneAnswer`, which is expected to fail. It has a stand-in for the old release.
